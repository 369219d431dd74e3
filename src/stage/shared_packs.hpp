// Packs that several helpers fill and one of them writes. The writer has the records in memory only: their
// holders keep them until it answers, and write them themselves if it does not.
#pragma once

#include "format/record.hpp"
#include "node/node.hpp"
#include "stage/messages.hpp"
#include "stage/writing_patience.hpp"

namespace tp {

// The sender of more than this is told at once that it has arrived, and may then read back more.
constexpr uint64_t kLittleBytes = uint64_t{256} << 10;

class SharedPacks {
 public:
  // `on_failure` gets one record of each shared pack whose write has failed.
  SharedPacks(Node& node, const WritingPatience& patience, std::function<void(Record)> on_failure);

  // Writes a pack under a new name, for this helper or for others.
  Task<Result<>> write(StepName step, std::vector<Record> records);
  // True while a pack is on its way, whose writer may have to remove it again.
  [[nodiscard]] bool writing() const { return in_flight_ > 0 || !packs_.empty(); }

 private:
  struct Pack {
    explicit Pack(Loop& loop) : changed(loop) {}
    StepName step;
    uint64_t number = 0;
    size_t expected = 0;  // Holders, or 0 if nobody knows.
    size_t waiting = 0;   // For room.
    size_t joined = 0;
    size_t arrived = 0;
    uint64_t bytes = 0;  // Of those that have joined.
    Instant last_news;
    bool open = true;
    std::vector<Record> records;
    std::optional<Result<>> outcome;
    Bell changed;
  };
  using PackRef = std::shared_ptr<Pack>;

  Task<> answer_join(JoinPack request, Caller caller);
  void on_add(const AddToPack& request, const Caller& caller, const Buffer& payload);
  Task<> answer_add(PackRef pack, Caller caller);
  PackRef open_pack(const JoinPack& request);
  [[nodiscard]] bool has_room(const PackRef& pack, uint64_t bytes) const;
  [[nodiscard]] Instant closing_time(const Pack& pack) const;
  [[nodiscard]] Instant stuck_time() const;
  Task<> fill_and_write(PackRef pack);

  Node& node_;
  const WritingPatience& patience_;
  std::function<void(Record)> on_failure_;
  std::list<PackRef> packs_;  // Oldest first.
  uint64_t last_shared_ = 0;
  uint64_t last_name_ = 0;
  size_t in_flight_ = 0;
  Instant last_move_;  // When a write last ended, or began with none in flight.
  Signal written_;
  Scope scope_;
};

// Where a drainer's few records of a step meet those of other drainers. Helpers that know the pool a little
// differently still mostly agree. Null if the pool is too small to gain by it.
const Identity* meeting_place(const Node& node, const StepName& step, size_t free_packs);

}  // namespace tp
