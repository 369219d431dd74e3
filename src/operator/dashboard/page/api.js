// Requests to the server. The key comes in the address's fragment, which browsers never send, and is kept for this
// tab only. A cookie would also go to every other port of the host.

export function keepKey(key) {
  sessionStorage.setItem("key", key.replace(/^.*key=/, "").replace(/[^0-9a-f]/gi, ""));
}

export const hasKey = () => sessionStorage.getItem("key") !== null;

export function takeKeyFromAddress() {
  if (!location.hash.startsWith("#key=")) return;
  keepKey(location.hash);
  history.replaceState(null, "", location.pathname);
}

// Throws an Error, which has a `status` if the server answered.
export async function get(path, query = {}, cancel = new AbortController().signal) {
  const response = await fetch(`api/${path}?${new URLSearchParams(query)}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem("key")}` },
    signal: AbortSignal.any([cancel, AbortSignal.timeout(15000)]),
  });
  if (!response.ok) throw Object.assign(new Error(await response.text()), { status: response.status });
  return response;
}

export async function getJson(path, query, cancel) {
  return (await get(path, query, cancel)).json();
}
