// What a subscription concludes about its link's rate, like internal/session/subscription.

import { OUTAGE_GAP } from './relay-connection.js';

/**
 * @import {PlaybackMonitor} from './playback-monitor.js'
 * @import {Connections} from './relay-dialer.js'
 */

export class LinkRate {
  /** Of the latest Delivery. */
  linkKbps = 0;
  /** Of the latest StreamConfig. */
  bitrateKbps = 0;

  /** Returns the configured bitrate, or without one a rate that the link carries easily. */
  getStreamKbps() {
    return this.bitrateKbps || Math.floor(this.linkKbps / 2);
  }

  /**
   * Withholds a high link rate after an outage or a collapse, which a relay's Delivery could not
   * report. A joiner or a distant viewer that has kept up claims the rate of a fast link, because a
   * measurement would take the time of its frames.
   * @param {Connections} connections @param {PlaybackMonitor} playback
   */
  getResumeKbps({ current, peakGap }, playback) {
    let { linkKbps } = this;
    const mayClaim = playback.isKeepingUp && (playback.isJoining || current?.isDistant);
    if (linkKbps === 0 && mayClaim) linkKbps = Math.floor(this.bitrateKbps * 3 / 2);
    // A lost retransmission silences a distant link for up to three round trips, which is no outage.
    const hasSlowed = peakGap > Math.max(OUTAGE_GAP, 3 * (current?.clock.minRTT ?? 0)) || playback.isTooSlow;
    return linkKbps > this.bitrateKbps && hasSlowed ? 0 : linkKbps;
  }
}
