// Answers each VideoFrame with the SHA-256 hash of its pixels, on the MessagePort that came with it.

async function hashPicture(picture) {
  const pixels = new Uint8Array(picture.allocationSize());
  await picture.copyTo(pixels);
  picture.close();
  return [...new Uint8Array(await crypto.subtle.digest('SHA-256', pixels))];
}

addEventListener('message', async ({ data: picture, ports: [port] }) => {
  port.postMessage(await hashPicture(picture).catch((error) => error));
});
