// The JSX types of <tuvalo-player>, which the npm package exports as @tuvalo/spectator/react.

import type { DetailedHTMLProps, HTMLAttributes } from 'react';
import type { PlayerEvents, TokenSource, TuvaloPlayer } from './player.js';

/** React listens on a custom element for the event that follows "on", in the same case. */
type EventProps = { [Type in keyof PlayerEvents as `on${Type}`]?: (event: CustomEvent<PlayerEvents[Type]>) => void };

export interface TuvaloPlayerProps extends DetailedHTMLProps<HTMLAttributes<TuvaloPlayer>, TuvaloPlayer>, EventProps {
  'match'?: string;
  'coordinators'?: readonly string[] | string;
  'site'?: string;
  'token'?: TokenSource;
  'controls'?: boolean;
  'replay'?: boolean;
  'paused'?: boolean;
  'muted'?: boolean;
  'volume'?: number;
  'playbackRate'?: number;
  'no-wait'?: boolean;
  'max-layer'?: 0 | 1 | 2 | '0' | '1' | '2';
  'simulate-kbps'?: number | `${number}`;
}

declare module 'react' {
  namespace JSX {
    interface IntrinsicElements {
      'tuvalo-player': TuvaloPlayerProps;
    }
  }
}
