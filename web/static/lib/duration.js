/** Returns M:SS or H:MM:SS. @param {number} totalSeconds */
export function formatDuration(totalSeconds) {
  const [hours, minutes, seconds] = [totalSeconds / 3600, totalSeconds / 60 % 60, totalSeconds % 60].map((part) => Math.floor(Math.max(part, 0)));
  const parts = hours > 0 ? [hours, minutes, seconds] : [minutes, seconds];
  return parts.map((part, index) => String(part).padStart(index === 0 ? 1 : 2, '0')).join(':');
}

/** Returns the seconds in "90", "1:30" or "1m30s", or NaN. @param {string} text */
export function parseTime(text) {
  const fields = /^(?:(\d+)h)?(?:(\d+)m)?(?:(\d+(?:\.\d+)?)s?)?$/.exec(text) ?? /^(?:(\d+):)?(\d+):(\d+(?:\.\d+)?)$/.exec(text);
  return fields ? fields.slice(1).reduce((total, field) => 60 * total + Number(field ?? 0), 0) : NaN;
}
