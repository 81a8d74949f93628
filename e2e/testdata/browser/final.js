// Publishes a delayed match from a canvas, watches it while nodes fail, and posts what went wrong.

const DELAY_MS = 2000;

const { coordinator, publishToken, watchToken } = Object.fromEntries(new URLSearchParams(location.search));
const problems = [];
const player = document.createElement('tuvalo-player');
/** No later than the capture of timestamp 0. */
let startedAtMs;
let finishedAtMs;

const waitUntil = (isMet) => new Promise((resolve, reject) => {
  const timer = setInterval(() => {
    if (player.error) reject(player.error);
    if (!isMet()) return;
    clearInterval(timer);
    resolve();
  }, 20);
});

/** Waits until the player shows a picture that was captured after this call. */
function waitForRelease() {
  const seconds = (performance.now() - startedAtMs) / 1000;
  return waitUntil(() => player.currentTime > seconds);
}

async function startGame() {
  const { CanvasPublisher, startFrameTimer } = await import(`${coordinator}/publisher.js`);
  const picture = new OffscreenCanvas(160, 96).getContext('2d');
  const publisher = new CanvasPublisher(picture.canvas, {
    match: 'final', token: publishToken, delayMs: DELAY_MS, bitrateKbps: 200, keyframeIntervalMs: 1000,
  });
  await publisher.start();
  const stopTimer = await startFrameTimer((timeMs) => {
    picture.fillStyle = `hsl(${timeMs / 10} 80% 50%)`;
    picture.fillRect(0, 0, 160, 96);
    const capturedAtMs = performance.now();
    if (publisher.captureFrame()) startedAtMs ??= capturedAtMs;
  });
  return { publisher, stopTimer };
}

async function startPlayer() {
  await import(`${coordinator}/player.js`);
  player.addEventListener('frame', ({ detail: { picture } }) => {
    const ageMs = performance.now() - startedAtMs - picture.timestamp / 1000;
    if (ageMs < DELAY_MS) problems.push(`the picture at ${picture.timestamp} was drawn ${ageMs} ms after its capture`);
  });
  player.addEventListener('ended', () => {
    if (!(performance.now() >= finishedAtMs + DELAY_MS)) problems.push('the end was shown before its release');
  });
  player.setAttribute('match', 'final');
  player.setAttribute('token', watchToken);
  document.body.append(player);
}

async function runFinal() {
  const { publisher, stopTimer } = await startGame();
  await startPlayer();
  await waitUntil(() => player.state === 'playing');
  for (const getNode of [() => publisher.statistics.origin, () => player.statistics.relay, () => 'archive-0']) {
    await fetch(`/kill/${getNode()}`, { method: 'POST' });
    await waitForRelease();
  }
  stopTimer();
  finishedAtMs = performance.now();
  await publisher.finish();
  await waitUntil(() => player.state === 'ended');
}

await runFinal().catch((error) => problems.push(String(error)));
await fetch('/report', { method: 'POST', body: JSON.stringify({ error: problems.slice(0, 5).join('; ') }) });
