// Moves held records to the store in packs. It waits for a large pack until a ledger member asks for the
// step.
#pragma once

#include "stage/copier.hpp"
#include "stage/pack_rules.hpp"
#include "stage/pack_sender.hpp"
#include "stage/partner_watch.hpp"

namespace tp {

class WriteBack {
 public:
  // `free_packs` is that of StepShape.
  WriteBack(Node& node, Holdings& holdings, Copier& copier, size_t free_packs);

  // Makes this helper the record's packer.
  void take(const HeldRef& held);
  // The same, and writes its step's pack now.
  void take_now(const HeldRef& held);
  // Does the same if another holder of the record goes.
  void take_if_alone(const Held& held) { partners_.watch_partners_of(held); }
  // Drops records that are durable in the store or published, and tells their other holders.
  void release(const StepName& step, const std::vector<HeldRef>& records);
  // For a drain: writes all that it holds now, copies of others' records too.
  void flush_everything();
  // True while a pack is on its way, whose writer may have to remove it again.
  [[nodiscard]] bool writing() const { return packs_.writing(); }
  [[nodiscard]] bool store_failing() const { return store_error_ && holdings_.held_bytes() > 0; }

 private:
  struct Pending {
    Instant due = Instant::max();
    Unwritten unwritten;
    bool asked = false;  // By an assembler.
    bool writing = false;
  };
  struct Loaded {
    std::vector<HeldRef> held;
    std::vector<Record> records;
  };

  void note_unwritten(const Held& held);
  void schedule(const StepName& step, Instant due);
  void schedule_asked(const StepName& step);
  [[nodiscard]] std::vector<HeldRef> unwritten_of(const StepName& step) const;
  Task<> run_writer();
  Task<Result<>> write_pack(StepName step, bool asked);
  Task<Loaded> load_pack(StepName step, std::vector<HeldRef> mine, bool asked);
  Task<> share(StepName step, std::vector<HeldRef> mine, PackTeam team);
  void adopt(Record record);
  Task<> keep_safe(StepName step);
  void on_still_packing(const StillPacking& question, const Caller& caller);
  void on_flush(const Flush& request, const Caller& caller);
  Task<> answer_flush(StepName step, std::vector<HeldRef> awaited, Caller caller);

  Node& node_;
  Holdings& holdings_;
  Copier& copier_;
  size_t free_packs_;
  WritingPatience patience_;
  SharedPacks packs_;
  PackSender sender_;
  std::map<StepName, Pending> pending_;
  std::optional<Error> store_error_;     // Of the last write.
  int writes_ = 0;                       // In progress.
  Instant drain_turn_ = Instant::max();  // When it writes all that it holds.
  Instant last_move_;                    // When a write last ended, or began with none in progress.
  Signal work_;
  Signal written_;
  PartnerWatch partners_;
  Scope scope_;
};

}  // namespace tp
