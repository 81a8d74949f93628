// Plays the match "final" of the coordinator in the URL's fragment with a plain <video> and with Shaka Player.
// The match is live with 10 s at first. Each POST to /continue adds 10 s, and the second also ends it.

/* global shaka */

const STEP_TIMEOUT_MS = 30_000;

const matchURL = `${location.hash.slice(1)}/v1/matches/final`;

async function waitUntil(video, description, isMet) {
  for (const deadline = performance.now() + STEP_TIMEOUT_MS; !isMet();) {
    if (video.error || performance.now() > deadline) {
      const position = `${video.currentTime} of ${video.duration} s`;
      throw new Error(`expected ${description} at ${position}: ${video.error?.message}`);
    }
    await new Promise((resolve) => { setTimeout(resolve, 20); });
  }
}

function createVideo() {
  const properties = { muted: true, crossOrigin: 'anonymous', preload: 'metadata' };
  return document.body.appendChild(Object.assign(document.createElement('video'), properties));
}

async function playFrom(video, seconds) {
  video.currentTime = seconds;
  await waitUntil(video, `a seek to ${seconds}`, () => !video.seeking && Math.abs(video.currentTime - seconds) < 0.1);
  await video.play();
  await waitUntil(video, `playback from ${seconds}`, () => video.currentTime > seconds + 0.5);
  video.pause();
}

async function checkRangeRequest(url) {
  const entityTag = (await fetch(url, { method: 'HEAD' })).headers.get('ETag');
  const response = await fetch(url, { headers: { 'Range': 'bytes=-8', 'If-Range': entityTag }, cache: 'no-store' });
  const body = await response.blob();
  if (response.status !== 206 || body.size !== 8 || !response.headers.has('Content-Range')) {
    throw new Error(`a range request got status ${response.status} and ${await body.slice(0, 200).text()}`);
  }
}

async function openFile(url, minDuration) {
  const video = Object.assign(createVideo(), { src: url });
  await waitUntil(video, `a file of ${minDuration} s`, () => video.duration >= minDuration);
  return video;
}

async function openPlaylist() {
  const video = createVideo();
  const player = new shaka.Player();
  player.configure('manifest.updatePeriod', 1);
  await player.attach(video);
  await player.load(`${matchURL}/index.m3u8`, 0);
  return player;
}

async function runSteps() {
  const { urls: [baseURL] } = await (await fetch(`${matchURL}/replay-ticket`)).json();
  const growingFile = await openFile(`${baseURL}recording.mp4`, 8);
  const growingPlayer = await openPlaylist();
  await fetch('/continue', { method: 'POST' });
  await playFrom(growingFile, 6.5);
  await playFrom(growingFile, 3);
  // Firefox would give the next element with this URL the same data.
  growingFile.removeAttribute('src');
  growingFile.load();

  await fetch('/continue', { method: 'POST' });
  const hasEnded = () => !growingPlayer.isDynamic() && Math.abs(growingPlayer.seekRange().end - 30) < 0.1;
  await waitUntil(growingPlayer.getMediaElement(), 'the end of the playlist', hasEnded);
  await playFrom(growingPlayer.getMediaElement(), 5);
  const playlist = (await openPlaylist()).getMediaElement();
  await playFrom(playlist, 25);
  await playFrom(playlist, 9.8); // across two epochs
  await checkRangeRequest(`${baseURL}recording.mp4`);
  const file = await openFile(`${baseURL}recording.mp4`, 30);
  await playFrom(file, 25);
  return {};
}

const report = await runSteps().catch(({ message, code = '', data = '' }) => ({ error: `${message} ${code} ${data}` }));
await fetch('/report', { method: 'POST', body: JSON.stringify(report) });
window.report = report; // the test may now close the server
