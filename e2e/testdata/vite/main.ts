// A game that publishes a canvas and watches it, with the npm package.

import '@tuvalo/spectator/player';
import type { PlayerState } from '@tuvalo/spectator/player';
import { CanvasPublisher, startFrameTimer } from '@tuvalo/spectator/publisher';

const coordinatorURL = location.hash.slice(1);
const canvas = new OffscreenCanvas(160, 96);
const publisher = new CanvasPublisher(canvas, { match: 'packaged', coordinators: [coordinatorURL], bitrateKbps: 200 });
await publisher.start();
await startFrameTimer((timeMs) => {
  canvas.getContext('2d')?.fillRect(timeMs % 160, 0, 8, 8);
  publisher.captureFrame();
});

const progress = { savedSequence: 0, presentedCount: 0, state: 'idle' as PlayerState };
const player = document.body.appendChild(document.createElement('tuvalo-player'));
player.coordinators = [coordinatorURL];
player.match = 'packaged';
player.addEventListener('statechange', ({ detail }) => { progress.state = detail.state; });
player.addEventListener('statistics', ({ detail }) => { progress.presentedCount = detail.presentedCount; });
player.addEventListener('error', ({ detail }) => { throw new Error(detail.code); });
player.addEventListener('click', ({ shiftKey }) => shiftKey && player.pause());
publisher.addEventListener('saved', ({ detail }) => { progress.savedSequence = detail.last; });
Object.assign(window, { progress });

export function misuseTypes() {
  // @ts-expect-error seconds is a number
  player.seek('1:30');
  // @ts-expect-error a token is a string or a function
  player.token = 7;
  // @ts-expect-error the statistics have no such field
  player.addEventListener('statistics', ({ detail }) => detail.volume);
  // @ts-expect-error match is required
  return new CanvasPublisher(canvas, {});
}
