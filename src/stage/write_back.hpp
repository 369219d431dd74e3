// Moves held records to the store in packs. It waits for a large pack until the assembler asks for the step.
#pragma once

#include "stage/copier.hpp"
#include "stage/partner_watch.hpp"

namespace tp {

class WriteBack {
 public:
  WriteBack(Node& node, Holdings& holdings, Copier& copier);

  // Makes this helper the record's packer.
  void take(const HeldRef& held);
  // The same, and writes its step's pack now.
  void take_now(const HeldRef& held);
  // Does the same if another holder of the record goes.
  void take_if_alone(const Held& held) { partners_.watch_partners_of(held); }
  // For a drain: writes all that it holds now, copies of others' records too.
  void flush_everything();
  // True while a pack is on its way, whose writer may have to remove it again.
  [[nodiscard]] bool writing() const { return packs_in_flight_ > 0; }
  [[nodiscard]] bool store_failing() const { return store_error_ && holdings_.held_bytes() > 0; }

 private:
  struct Pending {
    Instant due = Instant::max();
    size_t records = 0;
    uint64_t bytes = 0;
    bool writing = false;
  };

  void schedule(const StepName& step, Instant due);
  Task<> run_writer();
  Task<Result<>> write_pack(StepName step);
  void release(const StepName& step, const std::vector<HeldRef>& records);
  Task<> keep_safe(StepName step);
  void on_flush(const Flush& request, const Caller& caller);
  Task<> answer_flush(std::vector<HeldRef> awaited, Caller caller);

  Node& node_;
  Holdings& holdings_;
  Copier& copier_;
  std::map<StepName, Pending> pending_;
  uint64_t last_pack_ = 0;
  size_t packs_in_flight_ = 0;
  std::optional<Error> store_error_;  // Of the last write.
  int writes_ = 0;                    // In progress.
  Instant last_move_;                 // When a write last ended, or began with none in progress.
  Signal work_;
  Signal written_;
  PartnerWatch partners_;
  Scope scope_;
};

}  // namespace tp
