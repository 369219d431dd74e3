// A journal that tells how its writes fare.
#pragma once

#include <memory>

#include "common/env/journal.hpp"

namespace tp {

class WatchedJournal final : public Journal {
 public:
  struct Writes {
    uint64_t begun = 0;
    uint64_t ended = 0;
    uint64_t bytes_under_way = 0;
    bool has_last_failed = false;
    bool is_on_trial = false;
  };

  explicit WatchedJournal(Journal& journal) : journal_(journal) {}

  [[nodiscard]] const Writes& writes() const { return *writes_; }
  // If the last write has failed, finds out whether one would work now.
  void try_again();

  void append_all(std::vector<Buffers> entries, std::function<void(Result<EntryIds>)> done) override;
  std::vector<EntryId> recovered() override { return journal_.recovered(); }
  void read(EntryId entry, std::function<void(Result<Buffer>)> done) override {
    journal_.read(entry, std::move(done));
  }
  void probe(EntryId entry, std::function<void(Result<>)> done) override {
    journal_.probe(entry, std::move(done));
  }
  void verify(EntryId entry, std::function<void(Result<>)> done) override {
    journal_.verify(entry, std::move(done));
  }
  void release(EntryId entry) override { journal_.release(entry); }
  [[nodiscard]] uint64_t footprint() const override { return journal_.footprint(); }
  [[nodiscard]] uint64_t room_on_disk() override { return journal_.room_on_disk(); }
  [[nodiscard]] bool has_unread_parts() const override { return journal_.has_unread_parts(); }
  [[nodiscard]] bool could_read_all() const override { return journal_.could_read_all(); }
  [[nodiscard]] bool is_on_reserve() const override { return journal_.is_on_reserve(); }

 private:
  Journal& journal_;
  std::shared_ptr<Writes> writes_ = std::make_shared<Writes>();  // A write may outlast this object.
};

}  // namespace tp
