import '../player.js';

const { matches } = await (await fetch('/v1/matches')).json();
for (const { match } of matches) {
  const onclick = () => document.querySelector('tuvalo-player')?.setAttribute('match', match);
  document.querySelector('nav')?.append(Object.assign(document.createElement('button'), { textContent: match, onclick }));
}
document.querySelector('button')?.click();
