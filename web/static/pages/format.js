/** @param {number} value */
export function formatNumber(value) {
  return Math.round(value).toLocaleString('en');
}

/** @param {number} count @param {string} singular */
export function formatCount(count, singular, plural = `${singular}s`) {
  return `${formatNumber(count)} ${count === 1 ? singular : plural}`;
}

/** @param {number} value @param {string[]} units in steps of 1,000 */
function formatScaled(value, units) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(value, 1)) / 3), units.length - 1);
  return `${(value / 1000 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

/** @param {number} kbps */
export function formatBitrate(kbps) {
  return formatScaled(kbps, ['kbit/s', 'Mbit/s', 'Gbit/s', 'Tbit/s']);
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  return formatScaled(byteCount, ['B', 'kB', 'MB', 'GB', 'TB', 'PB']);
}

/** Returns `time` in the visitor's locale and time zone. @param {string} time in RFC 3339 */
export function formatTime(time) {
  return new Date(time)
    .toLocaleString(undefined, { month: 'short', day: 'numeric', hour: 'numeric', minute: '2-digit' });
}
