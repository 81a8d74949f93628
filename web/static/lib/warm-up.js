// When a standby asks for padding, like internal/session/subscription/warmup.go.

import { MILLISECOND } from './protocol.js';

/**
 * @import {LinkRate} from './link-rate.js'
 * @import {PlaybackMonitor} from './playback-monitor.js'
 * @import {RelayConnection} from './relay-connection.js'
 */

/**
 * Beyond this, a failover to a standby without padding loses frames. A joiner then cannot wait
 * until the relay has measured its link, and relies on its own measurements.
 */
export const EARLY_WARM_UP_ROUND_TRIP = 220 * MILLISECOND;
/** What a new TCP connection sends in its first round trip. */
const INITIAL_WINDOW = 14600;
/** Fits the initial window. TCP sends it unpaced, so its arrival times show the link's rate. */
const PROBE_SIZE = 12000;
/** A standby's padding delays the frames. It is requested only if they stay younger than this. */
const MAX_WARM_UP_AGE = 1300 * MILLISECOND;

/** Measures a link that neither TCP's slow start nor a still picture lets a relay measure. */
export class PaddingProbe {
  isRequested = false;
  rateKbps = 0;
  #byteCount = 0;
  #startedAt = 0;

  /** @param {number} now @param {number} size */
  recordPadding(now, size) {
    if (this.#byteCount === 0) {
      this.#startedAt = now;
    } else if (this.#byteCount < PROBE_SIZE - size && this.#byteCount + size >= PROBE_SIZE - size) {
      this.rateKbps = Math.floor(this.#byteCount * 8 / (Math.floor((now - this.#startedAt) / MILLISECOND) + 1));
    }
    this.#byteCount += size;
  }
}

/**
 * Returns the padding that opens a standby's congestion window to 1.5 times the stream's bitrate, or 0 if it needs none.
 * @param {RelayConnection} current @param {LinkRate} rate
 */
export function getWarmUpSize(current, rate) {
  const roundTripMs = Math.floor(current.clock.minRTT / MILLISECOND);
  const byteCount = Math.floor(rate.getStreamKbps() * roundTripMs * 3 / 16) - INITIAL_WINDOW;
  return byteCount > INITIAL_WINDOW ? byteCount : 0;
}

/**
 * Returns the bytes of padding that `standby` should request now, and records that request. It returns 0 unless
 * padding is useful, and the link is fast and has time for it.
 * @param {number} now @param {RelayConnection} standby @param {RelayConnection} current
 * @param {LinkRate} rate @param {PlaybackMonitor} playback
 */
export function takeWarmUpSize(now, standby, current, rate, playback) {
  const byteCount = getWarmUpSize(current, rate);
  if (current.level !== 'full' || byteCount === 0) return 0;
  // No relay names a rate during a still picture, and a very distant joiner cannot wait for one.
  const isRateOverdue = current.isDistant && playback.hasPicture && !playback.isJoining;
  const measuresLink = rate.linkKbps === 0 && (isRateOverdue || current.clock.minRTT > EARLY_WARM_UP_ROUND_TRIP);
  const linkKbps = measuresLink ? Math.max(playback.keyframeKbps, standby.probe.rateKbps) : rate.linkKbps;
  if (linkKbps > rate.bitrateKbps) {
    const age = now - current.captureTime + Math.floor(byteCount * 8 * MILLISECOND / linkKbps);
    standby.needsWarmUp = playback.hasPicture && age >= MAX_WARM_UP_AGE;
    return standby.needsWarmUp ? 0 : byteCount;
  }
  if (!measuresLink || standby.probe.isRequested) return 0;
  standby.probe.isRequested = true;
  return PROBE_SIZE;
}
