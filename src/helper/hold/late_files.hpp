// A file that reaches the store after its step is published must be removed by its writer. A drainer cannot
// wait for a slow store, so it leaves that to helpers that stay.
#pragma once

#include "common/store/shards.hpp"
#include "helper/hold/messages.hpp"
#include "helper/node/node.hpp"

namespace tp {

class LateFiles {
 public:
  explicit LateFiles(Node& node);

  // Keep what it gives from before a file of the step is written until the step has been looked at after it.
  [[nodiscard]] std::shared_ptr<void> note_write(const StepName& step);
  // For a write after which nothing else looks at the step. Even one that has failed may leave a file.
  // Without a shard it looks on all.
  void look_later(const StepName& step, std::optional<ShardId> shard = std::nullopt);
  // Call it once the node is draining. It hands on its duties whenever it `has_nothing_else`.
  void drain(std::function<bool()> has_nothing_else);
  // True while it has one that it has not handed on, unless the store hangs.
  [[nodiscard]] bool keeps_a_drainer() const;

 private:
  struct Duty {
    StepName step;
    Instant since;
    bool is_handed_on = false;
    Instant last_look;  // Is due then.
  };
  using DutyRef = std::shared_ptr<Duty>;

  DutyRef add(const StepName& step);
  [[nodiscard]] std::vector<DutyRef> duties() const;
  void on_tidy_after_me(const TidyAfterMe& request, const Caller& caller);
  Task<> tidy(DutyRef duty, std::optional<ShardId> shard);
  Task<> hand_on(std::function<bool()> has_nothing_else);

  Node& node_;
  std::vector<std::weak_ptr<Duty>> duties_;
  std::map<std::pair<StepName, std::optional<ShardId>>, DutyRef> tidying_;
  int looks_ = 0;  // Under way.
  Signal looked_{node_.loop};
  Signal hurry_{node_.loop};
  Scope scope_;
};

}  // namespace tp
