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

}  // namespace tp
