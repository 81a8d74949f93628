// Follows docs/final.md with two matches: "final" from a canvas game, and "obs" from ffmpeg. It watches both
// while nodes fail, and posts what went wrong.

const DELAY_MS = 2000;

const { coordinator, publishToken, watchToken, casterToken, bannedToken } = Object.fromEntries(new URLSearchParams(location.search));
const problems = [];
const [player, caster, obsPlayer] = [0, 1, 2].map(() => document.createElement('tuvalo-player'));
/** No later than the capture of timestamp 0. */
let startedAtMs;
let finishedAtMs;
let drawnAtMs;
let lastCaptureSeconds = Infinity;
let scoreCount = 0;
/** What the player has emitted since its start or seek. */
let shown = { score: [], teams: [], pictureTimes: [] };

const waitUntil = (isMet) => new Promise((resolve, reject) => {
  const timer = setInterval(() => {
    const error = player.error ?? caster.error ?? obsPlayer.error;
    if (isMet()) resolve();
    else if (error) reject(error);
    else return;
    clearInterval(timer);
  }, 20);
});

const post = (path) => fetch(path, { method: 'POST' });

/** Waits until the spectators show pictures that were captured after this call. */
function waitForRelease() {
  const seconds = (performance.now() - startedAtMs) / 1000;
  const obsSeconds = obsPlayer.currentTime + DELAY_MS / 1000 + 0.5;
  return waitUntil(() => player.currentTime > seconds && obsPlayer.currentTime > obsSeconds);
}

async function startGame() {
  const { CanvasPublisher, startFrameTimer } = await import(`${coordinator}/publisher.js`);
  const picture = new OffscreenCanvas(160, 96).getContext('2d');
  const tone = new OscillatorNode(new AudioContext());
  tone.start();
  const publisher = new CanvasPublisher(picture.canvas, {
    match: 'final', token: publishToken, delayMs: DELAY_MS, bitrateKbps: 200, keyframeIntervalMs: 1000, audio: tone,
  });
  await publisher.start();
  publisher.sendEvent('teams', 'rød, blå');
  let tickCount = 0;
  const stopTimer = await startFrameTimer((timeMs) => {
    picture.fillStyle = `hsl(${timeMs / 10} 80% 50%)`;
    picture.fillRect(0, 0, 160, 96);
    if (tickCount++ % 10 === 0) publisher.sendEvent('score', String(scoreCount++));
    const capturedAtMs = performance.now();
    if (!publisher.captureFrame()) return;
    startedAtMs ??= capturedAtMs;
    lastCaptureSeconds = (capturedAtMs - startedAtMs) / 1000;
  });
  return { publisher, stopTimer };
}

function embedPlayer(element, match, token) {
  element.setAttribute('match', match);
  element.setAttribute('token', token);
  document.body.append(element);
}

async function startOBS() {
  embedPlayer(obsPlayer, 'obs', bannedToken);
  await waitUntil(() => obsPlayer.state === 'scheduled');
  const requestedAtMs = performance.now();
  obsPlayer.addEventListener('frame', () => {
    if (performance.now() < requestedAtMs + DELAY_MS) problems.push('a picture from OBS was drawn before its release');
  });
  await post('/start-obs');
}

function startSpectator() {
  player.addEventListener('frame', ({ detail: { picture } }) => {
    shown.pictureTimes.push(picture.timestamp / 1e6);
    drawnAtMs = performance.now();
    const ageMs = performance.now() - startedAtMs - picture.timestamp / 1000;
    if (ageMs < DELAY_MS) problems.push(`the picture at ${picture.timestamp} was drawn ${ageMs} ms after its capture`);
  });
  player.addEventListener('timedevent', ({ detail: { key, data, seconds } }) => {
    const [current = -1, previous = -1] = shown.pictureTimes.slice(-2).reverse();
    // The first of a key may be a repeat. Others have no picture after a freeze of 2 s, or after the last one.
    const frozenMs = performance.now() - drawnAtMs;
    const isWithPicture = previous < seconds && (seconds <= current || frozenMs > 1500 || seconds > lastCaptureSeconds - 0.1);
    if (shown[key].push(data) > 1 && !isWithPicture) problems.push(`${key} ${data} at ${seconds} came ${frozenMs} ms after ${previous} and ${current}`);
  });
  player.addEventListener('ended', () => {
    if (!(performance.now() >= finishedAtMs + DELAY_MS)) problems.push('the end was shown before its release');
  });
  embedPlayer(player, 'final', watchToken);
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
  await import(`${coordinator}/player.js`);
  await startOBS();
  const { publisher, stopTimer } = await startGame();
  startSpectator();
  embedPlayer(caster, 'final', casterToken);
  await waitUntil(() => [player, caster, obsPlayer].every(({ state, audioState }) => state === 'playing' && audioState !== 'none'));
  for (const getNode of [() => publisher.statistics.origin, () => player.statistics.relay, () => 'archive-0']) {
    await post(`/kill/${getNode()}`);
    await waitForRelease();
  }
  await waitUntil(() => caster.currentTime > player.currentTime + DELAY_MS / 2000);
  await post('/ban');
  await waitUntil(() => obsPlayer.error?.code === 'revoked');
  obsPlayer.remove();
  await post('/stop-obs');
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
