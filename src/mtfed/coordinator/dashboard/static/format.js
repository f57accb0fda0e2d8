// Numbers and times as text.

const TIME_FORMAT = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "short" });

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatBytes(size) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, size)) / 3));
  return `${(size / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

export function formatCountdown(seconds) {
  const wholeSeconds = Math.max(0, Math.round(seconds));
  return `${Math.floor(wholeSeconds / 60)}:${String(wholeSeconds % 60).padStart(2, "0")}`;
}

export function formatAge(seconds) {
  const units = [["days", 86_400], ["h", 3600], ["min", 60]];
  const [unit, unitSeconds] = units.find(([, length]) => seconds >= 2 * length) ?? ["s", 1];
  return `${Math.floor(seconds / unitSeconds)} ${unit} ago`;
}

/** Return a Unix time in the browser's time zone, or null if it is unknown. */
export function formatTime(unixTime) {
  return unixTime ? TIME_FORMAT.format(1000 * unixTime) : null;
}

export function formatCode(code) {
  return code.replaceAll("_", " ");
}

export function formatAddress({ host, port }) {
  return `${host.includes(":") ? `[${host}]` : host}:${port}`;
}
