#pragma once

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"
#include "common/env/journal.hpp"

namespace tp {

// Reads a journal entry, waiting out a failing disk: the entry may be one of only two copies. Fails only if
// it is damaged.
inline Task<Result<Buffer>> read_entry(Loop& loop, Journal& journal, Journal::EntryId entry) {
  const Inbox<Result<Buffer>> read(loop);
  for (;;) {
    journal.read(entry, read.sink());
    Result<Buffer> bytes = co_await read;
    if (bytes || bytes.error().code == Code::kCorrupt) co_return bytes;
    co_await sleep(loop, 500ms);
  }
}

}  // namespace tp
