// A React component with the player. It is only type-checked.

import type { TuvaloPlayer } from '@tuvalo/spectator/player';
import type {} from '@tuvalo/spectator/react';
import { useRef } from 'react';

export function MatchPlayer({ url }: { url: string }) {
  const player = useRef<TuvaloPlayer>(null);
  return (
    <tuvalo-player ref={player} className="wide" match="final" coordinators={[url]} token={async (match) => match}
      controls paused={false} max-layer={0} onstatechange={({ detail }) => console.log(detail.state)} />
  );
}

export const misusedElements = [
  // @ts-expect-error match is a string
  <tuvalo-player match={7} />,
  // @ts-expect-error the element has no such attribute
  <tuvalo-player autoplay />,
  // @ts-expect-error the event has no such field
  <tuvalo-player onstatechange={({ detail }) => detail.volume} />,
];
