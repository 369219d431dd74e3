# Revoking one token

## The problem

A token's key was a function of the pool's key and the user's name. The only way to end one was to stop the pool and end them all.

## The design

Tokens get a serial, and the first keeps the old derivation, so issued ones go on working. What is revoked is a set of ids that only grows. Copies of it merge by union, so no copy needs a version, and an old one is harmless.

| Copy | The case that only it covers |
|---|---|
| etcd | A running helper that the command did not reach |
| The helper's folder | A restart while etcd and the store are down |
| The store | etcd is lost, and all helpers start with new folders, as after a drain |

A helper's store counts as down until it has listed the revoked tokens, and no run can be opened while it is down.

## Options that were dropped, on paper

- A list of valid tokens. Issued ones are on no list, and losing the list would stop every job.
- The user's name and serial as the id. Pools that share a store would revoke each other's tokens, and the records would outlive a change of the pool's key. The id is derived from the token's key instead.
- Polling the store. An idle pool of a thousand helpers would list it all day, and still be slow to act.
- Answering `kDenied`. A running job ignores that on purpose, since a stranger may have a helper's address, so it would have been busy for ever. The refusal is proved with the token's own key, and has a code that is final.
- Refusing each request and then closing the link. A close with unread input is a reset, which can lose the answer. In the handshake the peer has sent nothing more.

## Left open

A running helper that is cut off from the operator, from etcd and from the helpers that relay etcd takes the token until one of them reaches it, or it [looks in the store](bugs/revocation-stayed-in-the-store.md). It [deletes and shares nothing](bugs/revoked-token-deleted-results.md) for it.
