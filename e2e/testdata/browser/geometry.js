// Describes what a canvas or a video file shows, coarsely enough to compare them.

/** Returns the aspect ratio, and the primary colors near each corner. */
export function describeImage(image, width, height) {
  const context = new OffscreenCanvas(8, 8).getContext('2d');
  context.drawImage(image, 0, 0, 8, 8);
  const readColor = ([x, y]) => [...context.getImageData(x, y, 1, 1).data.slice(0, 3)]
    .map((value) => Number(value > 128)).join('');
  return [(width / height).toFixed(1), ...[[1, 1], [6, 1], [1, 6], [6, 6]].map(readColor)].join(' ');
}

export async function describeVideo(url) {
  const video = Object.assign(document.createElement('video'), { muted: true });
  video.src = URL.createObjectURL(await (await fetch(url)).blob());
  await Promise.all([video.play(), new Promise((resolve) => { video.requestVideoFrameCallback(resolve); })]);
  return describeImage(video, video.videoWidth, video.videoHeight);
}
