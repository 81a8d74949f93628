// Plays a match live and as a replay, and posts the luma of the player's canvas.

const PICTURE_COUNT = 15;

const player = document.querySelector('tuvalo-player');

/** Returns limited-range BT.709 luma in base64. */
function readLuma() {
  const canvas = player.shadowRoot.querySelector('canvas');
  const { data } = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
  return new Uint8Array(data.length / 4)
    .map((_, index) => 16.5 + 0.1826 * data[4 * index] + 0.6142 * data[4 * index + 1] + 0.062 * data[4 * index + 2]).toBase64();
}

function recordPictures() {
  const pictures = [];
  return new Promise((resolve, reject) => {
    player.addEventListener('error', ({ detail }) => reject(detail));
    player.addEventListener('frame', ({ detail }) => {
      if (pictures.length < PICTURE_COUNT) pictures.push({ timestamp: detail.picture.timestamp, luma: readLuma() });
      else resolve(pictures);
    });
  });
}

async function playMatch() {
  await import(`${location.hash.slice(1)}/player.js`);
  const live = await recordPictures();
  player.pause();
  player.toggleAttribute('replay');
  await new Promise((resolve) => { player.addEventListener('frame', resolve); });
  player.seek(0.5);
  player.play();
  return { live, replay: await recordPictures() };
}

const report = await playMatch().catch((error) => ({ error: String(error) }));
await fetch('/report', { method: 'POST', body: JSON.stringify(report) });
