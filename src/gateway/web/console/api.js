// Sends requests to the gateway that served the page. The token lasts as long as the tab.

const TOKEN_KEY = "nearcut-token";

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** An empty `token` signs the user out, and `reason` then appears on the sign-in page. */
export function setToken(token, reason) {
  sessionStorage.clear();
  sessionStorage.setItem(TOKEN_KEY, token);
  dispatchEvent(new CustomEvent("tokenchange", { detail: reason }));
}

/** Returns a successful response, or throws an error with the server's message. */
export async function sendRequest(path, options = {}) {
  const { method = "GET", root = "v1", headers, body, signal, token = getToken() } = options;
  const response = await fetch(`${root}/${path}`, {
    method,
    signal,
    body: body && JSON.stringify(body),
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json", ...headers },
    credentials: "omit",
  }).catch((error) => {
    throw new Error(`cannot reach the gateway ${location.host}: ${error.message}`);
  });
  if (response.ok) {
    return response;
  }
  const failure = await response.json().catch(() => null);
  const message = failure?.error?.message ?? `HTTP status ${response.status}`;
  if (response.status === 401 && token === getToken()) {
    setToken("", message);
  }
  throw new Error(message);
}

export async function requestJson(path, options) {
  return (await sendRequest(path, options)).json();
}
