#include "helper/node/watched_journal.hpp"

namespace tp {

void WatchedJournal::append_all(std::vector<Buffers> entries, std::function<void(Result<EntryIds>)> done) {
  uint64_t bytes = 0;
  for (const Buffers& entry : entries) bytes += total_size(entry);
  ++writes_->begun;
  writes_->bytes_under_way += bytes;
  journal_.append_all(std::move(entries),
                      [writes = writes_, bytes, done = std::move(done)](Result<EntryIds> ids) {
                        ++writes->ended;
                        writes->bytes_under_way -= bytes;
                        if (bytes > 0) writes->has_last_failed = !ids;
                        done(std::move(ids));
                      });
}

void WatchedJournal::try_again() {
  if (!writes_->has_last_failed || is_short_of_space() || std::exchange(writes_->is_on_trial, true)) return;
  journal_.try_writing([writes = writes_](const Result<>& outcome) {
    writes->is_on_trial = false;
    if (outcome) writes->has_last_failed = false;
  });
}

}  // namespace tp
