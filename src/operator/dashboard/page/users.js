// What each user has in the store.

import { getJson } from "./api.js";
import { byId, bytes, element, update } from "./elements.js";

function row([name, { runs, stored_bytes, quota_bytes }]) {
  const isOver = quota_bytes !== null && stored_bytes >= quota_bytes;
  const quota = quota_bytes === null ? "none" : bytes(quota_bytes) + (isOver ? " (reached)" : "");
  return element("tr", "", element("td", "", name), element("td", "number", runs),
    element("td", "number", bytes(stored_bytes)), element("td", isOver ? "number warning" : "number", quota));
}

export async function showUsers() {
  const { users, errors } = await getJson("usage").catch((error) => ({ users: {}, errors: [error.message] }));
  update(byId("users"), ...Object.entries(users).sort(([, a], [, b]) => b.stored_bytes - a.stored_bytes).map(row));
  update(byId("unmeasured"), errors.length ? `This is not all: ${errors[0]}` : "");
}
