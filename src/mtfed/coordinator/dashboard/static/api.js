// Requests to the replica that served this page. The token is kept in this tab's session storage only.

const TOKEN_KEY = "mtfed-token";
const cachedResponses = new Map();

export class UnauthorizedError extends Error {}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function deleteToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

export async function fetchJson(path, { timeoutSeconds = 60, token = getToken() } = {}) {
  if (!/^[ -~]+$/.test(token ?? "")) throw new UnauthorizedError(); // No other text is a valid header value.
  const response = await fetch(`${location.origin}/dashboard/api/${path}`, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(1000 * timeoutSeconds),
  }).catch((cause) => {
    throw new Error(`${location.host} does not answer`, { cause });
  });
  if (response.status === 401) throw new UnauthorizedError();
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** Fetch `path` unless the last response under `name` had the same path and `revision`. */
export async function fetchCached(name, path, revision) {
  const key = JSON.stringify([path, revision]);
  if (cachedResponses.get(name)?.key !== key) cachedResponses.set(name, { key, value: await fetchJson(path) });
  return cachedResponses.get(name).value;
}
