# A run's folder belongs to its uid

## The problem

Users move and delete runs' folders with ordinary tools, and use their names again. A run had a uid, but each caller had to compare it, and many did not. Testers showed a paused deleter emptying 400 steps of the next run, and a late PUT closing it.
More checks could not help, since a pause can fall between any check and its act.

## Options

| Option | Why not |
|---|---|
| The uid in every file that is believed, with conditional deletes | Most marks are empty files, and a tombstone replaces a manifest. Not every S3 server has conditional deletes, and a late create would still take a key that the next run needs |
| The uid in the keys of every new run | The simplest to prove. But every documented path would change, for all users, and about 90 test files name them |
| An open handle of the folder alone | Buckets have none, and in shards the declaration is in only one of the folders |

## The choice

`RunFolder` is a `Store` that carries the run's id, with one method for each kind of store.

- **One folder.** Each call opens the run's folder, reads the declaration and acts, all through that descriptor. An act follows a renamed folder and never makes one. A new run never moves into what is left of an old folder: an empty one is made anew, and among other remains the run is nested.
- **A bucket or shards.** Before a run is written to, its name gets a mark in `.names/`. A run whose name has one is *nested*: all but its declaration is in `NAME/RUN/UID/`. So only names that are used again pay with another layout.

The handle goes by the thread, because five kinds of store stand in front of the folder store and would each have had to pass it on.

Whether a run is nested is in its uid: the upper half is a fixed tag. A fourth field in the id was planned first, but the uid travels alone in replies, etcd keys and tallies, and one place that dropped the field would write to the wrong keys.
Two nested runs of one name share a uid once in 4 billion.

## What went wrong on the way

Readers first looked at the declaration after every read. An export of 65 steps from a bucket then took 356 requests, where its test allows 225. Files of steps have unique names, and manifests now name their run, so neither needs the look: 226.

## Seeded tests

`Namesakes.NoPausedChangeReachesTheNextRunOfTheName` moves or deletes a run's folder and uses its name again, while a write or a removal is paused. `SwappedStore.NoAnswerComesFromTheWrongOne` unmounts or swaps the store between any two requests.
Each also plays every seed without its guard, and requires that to do harm.

## Cost

- A nested run's declaration has version 4, which earlier releases refuse.
- One empty file for each run name in a bucket, for good, and three more requests for a new run, one of them in turn.
- A small read before each removal, and before and after each mark. Throughput was not measured.

## What was left

In a bucket, a run that was not nested could be *copied onto* the name of another such run, and a late request of the old run could then hit it. A late create of the declaration had no key of its own either.

Both ended when [every run got a folder for its uid](one-layout.md), and `.names/` went. Runs of earlier releases keep their keys, so one of those is put in another's place with `tidepool restore`, which gives it a uid.
