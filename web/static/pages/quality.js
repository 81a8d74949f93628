import { formatNumber } from './format.js';

/**
 * @typedef {{frame_rate: number, freezes_per_minute: number, frozen_ratio: number, no_video_ratio: number,
 *   first_frame_ms?: number, levels: Record<string, number>}} Quality
 */

/** @type {Record<string, string>} */
const LEVEL_LABELS = {
  full: 'Full level',
  some_t1: 'Most frames',
  base_layer: 'Base layer',
  gop_start: 'Part of base layer',
  keyframes: 'Keyframes only',
  some_keyframes: 'Some keyframes',
  too_slow: 'Link too slow',
};

/** @param {number} fraction */
function formatPercentage(fraction) {
  return fraction.toLocaleString('en', { style: 'percent', maximumFractionDigits: 1 });
}

/** Returns values for showMetrics. One that was not measured is undefined. @param {Quality | undefined} quality */
export function formatQuality(quality) {
  const levels = Object.entries(LEVEL_LABELS).filter(([level]) => level === 'full' || quality?.levels[level]);
  return {
    'Frame rate': quality && `${quality.frame_rate.toFixed(1)} fps`,
    'Freezes': quality && `${quality.freezes_per_minute.toFixed(1)} / min`,
    'Time frozen': quality && formatPercentage(quality.frozen_ratio),
    'First frame': quality?.first_frame_ms === undefined ? undefined : `${formatNumber(Math.ceil(quality.first_frame_ms))} ms`,
    ...Object.fromEntries(levels.map(([level, label]) => [label, quality && formatPercentage(quality.levels[level] ?? 0)])),
    ...(quality?.no_video_ratio ? { 'No video': formatPercentage(quality.no_video_ratio) } : {}),
  };
}
