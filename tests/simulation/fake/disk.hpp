// A journal's files, which outlast the process, and one process's handle on them.
#pragma once

#include <set>

#include "common/env/journal.hpp"
#include "fake/process.hpp"

namespace tp::sim {

// What an entry holds, in its observer's own numbering.
using Label = size_t;

class DiskObserver {
 public:
  virtual ~DiskObserver() = default;
  virtual Label on_write(const Site& site, const Buffer& entry) = 0;
  virtual void on_synced(const Site& /*site*/, Label /*label*/) {}
  virtual void on_released(const Site& /*site*/, Label /*label*/) {}
};

class Disk {
 public:
  struct Entry {
    enum class State : uint8_t { kUnsynced, kSynced, kReleased };
    Buffer bytes;
    Label label = 0;
    State state = State::kUnsynced;
    bool corrupt = false;
  };
  using Image = std::map<Journal::EntryId, Entry>;

  explicit Disk(DiskObserver& observer) : observer_(observer) {}

  [[nodiscard]] const Image& image() const { return entries_; }
  // The labels of the entries that are synced and not released.
  [[nodiscard]] std::vector<Label> held() const;
  // True if it holds the label, or did until a fault destroyed the entry.
  [[nodiscard]] bool answers_for(Label label) const;

  [[nodiscard]] bool has_destroyed(Label label) const { return destroyed_.contains(label); }
  [[nodiscard]] bool has_corrupt_entries() const;

  // Only while no process has it open.
  void replace_with(Image image);
  void corrupt(Random& random, double share);
  // Of the released entries, just those that `earlier` held will be there at the next start.
  void revive_only(const Image& earlier);
  // The folder is deleted, which is no fault once its helper has drained.
  void erase() { entries_.clear(); }

  double bytes_per_second = 0;   // That it writes. 0: no limit.
  bool writes_hang = false;      // For good, while it still reads.
  bool tells_footprint = false;  // Which takes long with many entries.

 private:
  friend class FakeJournal;
  DiskObserver& observer_;
  Image entries_;
  Journal::EntryId last_id_ = 0;
  std::multimap<Label, Journal::EntryId> written_;  // Ever.
  std::set<Label> destroyed_;
};

class FakeJournal final : public Journal {
 public:
  // Opening decides which unsynced and released entries are there after all.
  FakeJournal(Disk& disk, Process& process);

  std::vector<EntryId> recovered() override { return recovered_; }
  void append_all(std::vector<Buffers> entries, std::function<void(Result<EntryIds>)> done) override;
  void read(EntryId entry, std::function<void(Result<Buffer>)> done) override;
  void probe(EntryId entry, std::function<void(Result<>)> done) override;
  void release(EntryId entry) override;
  [[nodiscard]] uint64_t footprint() const override;

 private:
  void enqueue(std::function<void()> operation);
  void run_next();

  Disk& disk_;
  Process& process_;
  Random& random_;
  std::vector<EntryId> recovered_;
  std::deque<std::function<void()>> operations_;
  uint64_t unwritten_bytes_ = 0;
};

}  // namespace tp::sim
