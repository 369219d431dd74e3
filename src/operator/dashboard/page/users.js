// What each user has in the store.

import { getJson } from "./api.js";
import { byId, bytes, element, update } from "./elements.js";

let latest = {};

const isAtQuota = ({ stored_bytes, quota_bytes, uncounted_bytes = 0 }) =>
  quota_bytes !== null && stored_bytes - uncounted_bytes >= quota_bytes;

export const quotaAlerts = () => Object.entries(latest).filter(([, usage]) => isAtQuota(usage)).map(([name, usage]) =>
  `User ${name} has reached the quota of ${bytes(usage.quota_bytes)}, so their new steps must wait`);

function row([name, usage]) {
  const { runs, stored_bytes, quota_bytes } = usage;
  const isOver = isAtQuota(usage);
  const quota = quota_bytes === null ? "none" : bytes(quota_bytes) + (isOver ? " (reached)" : "");
  return element("tr", "", element("td", "", name), element("td", "number", runs),
    element("td", "number", bytes(stored_bytes)), element("td", isOver ? "number warning" : "number", quota));
}

export async function showUsers() {
  const { users, errors } = await getJson("usage").catch((error) => ({ users: {}, errors: [error.message] }));
  latest = users;
  update(byId("users"), ...Object.entries(users).sort(([, a], [, b]) => b.stored_bytes - a.stored_bytes).map(row));
  update(byId("unmeasured"), errors.length ? `This is not all: ${errors[0]}` : "");
}
