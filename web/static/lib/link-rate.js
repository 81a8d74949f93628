// What a subscription concludes about its link's rate, like internal/session/subscription.

import { MILLISECOND } from './protocol.js';
import { OUTAGE_GAP } from './relay-connection.js';

/**
 * @import {PlaybackMonitor} from './playback-monitor.js'
 * @import {RelayConnection} from './relay-connection.js'
 */

/**
 * Beyond this, a failover to a standby without padding loses frames. A joiner then cannot wait
 * until the relay has measured its link, and relies on its latest keyframe's rate.
 */
const MAX_COLD_ROUND_TRIP = 220 * MILLISECOND;

export class LinkRate {
  /** Of the latest Delivery. */
  linkKbps = 0;
  /** Of the latest StreamConfig. */
  bitrateKbps = 0;

  /**
   * Returns the link's rate if it is known to exceed the stream's, or else 0.
   * @param {RelayConnection} connection @param {PlaybackMonitor} playback
   */
  getFastLinkKbps(connection, playback) {
    const needsWarmStandby = connection.clock.minRTT > MAX_COLD_ROUND_TRIP;
    const linkKbps = this.linkKbps || (needsWarmStandby ? playback.keyframeKbps : 0);
    return connection.level === 'full' && linkKbps > this.bitrateKbps ? linkKbps : 0;
  }

  /** Returns the configured bitrate, or without one a rate that the link carries easily. */
  getStreamKbps() {
    return this.bitrateKbps || Math.floor(this.linkKbps / 2);
  }

  /**
   * Withholds a high link rate after an outage or a collapse, which a relay's Delivery could not
   * report. A joiner that has kept up so far claims the rate of a fast link, because a
   * measurement would take the time of its frames.
   * @param {PlaybackMonitor} playback @param {number} peakGap
   */
  getResumeKbps(playback, peakGap) {
    let { linkKbps } = this;
    if (linkKbps === 0 && playback.isKeepingUp) linkKbps = Math.floor(this.bitrateKbps * 3 / 2);
    const hasSlowed = peakGap > OUTAGE_GAP || playback.isTooSlow;
    return linkKbps > this.bitrateKbps && hasSlowed ? 0 : linkKbps;
  }
}
