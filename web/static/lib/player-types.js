// Types shared by the player element and its worker. No browser loads this file.

/**
 * @import {FrameHeader, TuvaloError} from './protocol.js'
 *
 * @typedef {'idle' | 'connecting' | 'playing' | 'waiting' | 'not_found' | 'scheduled' | 'delayed' | 'interrupted' |
 *   'reconnecting' | 'unreachable' | 'full' | 'too_slow' | 'paused' | 'ended' | 'error'} PlayerState
 * @typedef {{match: string, coordinators: string[], site: string, replay: boolean,
 *   maxLayer: number, waits: boolean}} SourceOptions
 * @typedef {{paused: boolean, linkKbps: number, playbackRate: number, audioLeadTime?: number}} Controls
 *   `audioLeadTime` is how long before its time sound must be decoded. It is absent while no sound can be heard.
 * @typedef {'none' | 'muted' | 'blocked' | 'on' | 'unavailable'} AudioState
 * @typedef {{channels: import('./audio-clock.js').Channels, sampleRate: number, playAt: number}} AudioBlock
 *   `playAt` is when its first sample is to be heard.
 * @typedef {{startSeconds: number, endSeconds: number, lost: boolean}} ReplayGap
 *
 * @typedef {object} SourceStatus
 * @property {PlayerState} state
 * @property {string} detail The technical cause of a state other than "playing", if one is known.
 * @property {string} codec
 * @property {number} decoderErrorCount
 * @property {{codec: string, sampleRate: number, hasFailed: boolean}} [audio] The match's sound, if it has any.
 * @property {string} [matchState] The match's state in the HTTP API, if the player has asked why it has no video.
 * @property {string} [relay] Live only: the node of the latest connection.
 * @property {string} [level] Live only: the delivery level of docs/fanout.md.
 * @property {number} [connectionCount] Live only.
 * @property {string[]} [relayURLs] Live only: the relays of the latest ticket.
 * @property {boolean} [isDelayed] Live only: the match has a spectator delay.
 * @property {number} [spectatorDelayMs] Live only: the spectator delay that applies to this token, which `delayMs` excludes.
 * @property {boolean} [hasReplay] Live only: false if the match has no recording, or the token lacks the scope for it.
 * @property {number} [startSeconds] Replay only: the first stored timestamp.
 * @property {number} [endSeconds] Replay only: the last stored timestamp.
 * @property {ReplayGap[]} [gaps] Replay only: the times without frames, in order.
 * @property {boolean} [isLive] Replay only: the match continues, so endSeconds grows.
 *
 * @typedef {object} Source
 * @property {(controls: Controls) => void} setControls
 * @property {() => SourceStatus} getStatus
 * @property {(timestamp: number, hasPassedLoss: boolean) => void} [seek]
 * @property {() => Promise<string>} renewToken Gets a token from a source that the page has replaced.
 * @property {boolean} [hasPassedLoss]
 *
 * @typedef {object} SourceOutput
 * @property {() => Promise<string>} fetchToken
 * @property {(size: number) => void} countBytes
 * @property {(picture: VideoFrame, header: FrameHeader, maxWaitMs?: number) => void} presentPicture Takes ownership of
 *   `picture`. A newer one may replace it once it has waited `maxWaitMs` for the page.
 * @property {(events: import('./timed-event.js').TimedEvent[]) => void} addEvents Takes them in order, with their repeats.
 * @property {(block: AudioBlock) => void} playAudio
 * @property {() => void} discardAudio Silences the blocks that have yet to be heard.
 * @property {() => Promise<void>} waitForPage Resolves once the page can take another picture, or is blocked.
 * @property {(error?: TuvaloError) => void} finish Ends the worker.
 *
 * @typedef {SourceStatus & {frameRate: number, bitrateKbps: number, delayMs: number | undefined, byteCount: number,
 *   presentedCount: number, staleCount: number, width: number, height: number}} PlayerStatistics
 *
 * @typedef {object} PresentedFrame
 * @property {VideoFrame} picture Valid during the event; `clone()` keeps it.
 * @property {number} epoch
 * @property {number} sequence
 * @property {number} layer 0 for a base frame, 1 for T1, 2 for T2.
 * @property {number | undefined} delayMs Live only: an upper bound of the time since capture.
 *
 * @typedef {{statechange: {state: PlayerState}, statistics: PlayerStatistics, frame: PresentedFrame, seek: {seconds: number},
 *   action: {action: import('./messages.js').Action, seconds: number}, volumechange: null, ended: null, error: TuvaloError,
 *   timedevent: {key: string, data: string, seconds: number}}} PlayerEvents
 */

/**
 * Types the listeners of an EventTarget. `Details` maps each event type to its `detail`.
 * @template Details
 * @typedef {Record<'addEventListener' | 'removeEventListener', <Type extends keyof Details>(type: Type,
 *   listener: (event: CustomEvent<Details[Type]>) => void, options?: boolean | AddEventListenerOptions) => void>} TypedEventTarget
 */

export {};
