// Publishes a delayed match from a canvas, watches it while nodes fail, replays it, and posts what went wrong.

const DELAY_MS = 2000;

const { coordinator, publishToken, watchToken } = Object.fromEntries(new URLSearchParams(location.search));
const problems = [];
const player = document.createElement('tuvalo-player');
/** No later than the capture of timestamp 0. */
let startedAtMs;
let finishedAtMs;
let scoreCount = 0;
/** What the player has emitted since its start or seek. */
let shown = { score: [], teams: [], pictureTimes: [] };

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
  publisher.sendEvent('teams', 'rød, blå');
  let tickCount = 0;
  const stopTimer = await startFrameTimer((timeMs) => {
    picture.fillStyle = `hsl(${timeMs / 10} 80% 50%)`;
    picture.fillRect(0, 0, 160, 96);
    if (tickCount++ % 10 === 0) publisher.sendEvent('score', String(scoreCount++));
    const capturedAtMs = performance.now();
    if (publisher.captureFrame()) startedAtMs ??= capturedAtMs;
  });
  return { publisher, stopTimer };
}

async function startPlayer() {
  await import(`${coordinator}/player.js`);
  player.addEventListener('frame', ({ detail: { picture } }) => {
    shown.pictureTimes.push(picture.timestamp / 1e6);
    const ageMs = performance.now() - startedAtMs - picture.timestamp / 1000;
    if (ageMs < DELAY_MS) problems.push(`the picture at ${picture.timestamp} was drawn ${ageMs} ms after its capture`);
  });
  player.addEventListener('timedevent', ({ detail: { key, data, seconds } }) => {
    const [current = -1, previous = -1] = shown.pictureTimes.slice(-2).reverse();
    // The first of a key may be a repeat, and the last may follow every picture.
    const isWithPicture = previous < seconds && (seconds <= current || Number(data) === scoreCount - 1);
    if (shown[key].push(data) > 1 && !isWithPicture) problems.push(`${key} ${data} at ${seconds} came with ${current}, after ${previous}`);
  });
  player.addEventListener('ended', () => {
    if (!(performance.now() >= finishedAtMs + DELAY_MS)) problems.push('the end was shown before its release');
  });
  player.setAttribute('match', 'final');
  player.setAttribute('token', watchToken);
  document.body.append(player);
}

/** Waits for the end. The player must have emitted the teams once, and each score from its first picture on. */
async function checkEvents(name, maxCount) {
  await waitUntil(() => player.state === 'ended' && shown.pictureTimes.length > 2);
  const { score, teams } = shown;
  const isComplete = score.every((data, index) => Number(data) === scoreCount - score.length + index);
  if (!isComplete || score.length < 2 || score.length > maxCount || teams.join() !== 'rød, blå') {
    problems.push(`${name} emitted ${teams} and ${score} of ${scoreCount} scores`);
  }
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
  await checkEvents('the live player', scoreCount);
  const endSeconds = player.currentTime;
  player.setAttribute('replay', '');
  for (const seconds of [endSeconds - 1.5, endSeconds - 2.5]) {
    shown = { score: [], teams: [], pictureTimes: [] };
    player.seek(seconds);
    await checkEvents(`the replay from ${seconds} s`, scoreCount / 2);
  }
}

await runFinal().catch((error) => problems.push(String(error)));
await fetch('/report', { method: 'POST', body: JSON.stringify({ error: problems.slice(0, 5).join('; ') }) });
