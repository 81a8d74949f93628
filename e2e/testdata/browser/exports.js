// Plays each export that /cases lists to its end, and posts what the browser has decoded.

/* global shaka */

import Hls from '/hls.js';

const STALL_TIMEOUT_MS = 30_000;

// On a busy machine, the libraries would take a slow decoder for a stall, and seek past pictures.
const loaders = {
  native(video, url) { video.src = url; },
  'hls.js'(video, url) {
    const player = new Hls({ highBufferWatchdogPeriod: STALL_TIMEOUT_MS / 1000 });
    player.on(Hls.Events.ERROR, (event, { fatal, details }) => { if (fatal) video.failure = details; });
    player.loadSource(url);
    player.attachMedia(video);
  },
  async shaka(video, url) {
    const player = new shaka.Player();
    player.configure('streaming.stallEnabled', false);
    await player.attach(video);
    await player.load(url, 0);
  },
};

async function playExport({ Player: player, URL: url }) {
  const video = Object.assign(document.createElement('video'), { muted: true, crossOrigin: 'anonymous' });
  document.body.append(video);
  loaders[player](video, url)?.catch(({ code }) => { video.failure = `Shaka error ${code}`; });
  video.addEventListener('loadedmetadata', () => video.play());
  for (let position = -1, deadline = 0; !video.ended;) {
    if (video.currentTime !== position) [position, deadline] = [video.currentTime, performance.now() + STALL_TIMEOUT_MS];
    if (video.error || video.failure || performance.now() > deadline) {
      throw new Error(`stopped at ${position} of ${video.duration} s: ${video.error?.message ?? video.failure}`);
    }
    await new Promise((resolve) => { setTimeout(resolve, 50); });
  }
  return {
    PictureCount: video.getVideoPlaybackQuality().totalVideoFrames,
    HasSound: video.mozHasAudio ?? video.webkitAudioDecodedByteCount > 0,
  };
}

const cases = await (await fetch('/cases')).json();
const describeFailure = ({ message }) => ({ Error: message });
const results = await Promise.all(cases.map((playback) => playExport(playback).catch(describeFailure)));
await fetch('/results', { method: 'POST', body: JSON.stringify(results) });
await fetch('/report', { method: 'POST', body: '{}' });
window.report = {}; // the test may now close the server
