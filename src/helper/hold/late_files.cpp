#include "helper/hold/late_files.hpp"

#include "common/store/results.hpp"
#include "helper/hold/pack_rules.hpp"
#include "helper/node/tidy.hpp"

namespace tp {
namespace {

constexpr Duration kHandingPoll = 20ms;
constexpr Duration kHandingPatience = 300ms;
constexpr Duration kTidyingPause = 2s;
constexpr int kMostLooks = 4;  // At once. One at a shard that hangs keeps its thread.

// The verdict on a step asks only the shards that its manifest names, and the loser of a hedge is on another.
Result<> tidy_step(Store& store, const StepName& step, std::optional<ShardId> shard) {
  const Result<Shards*> shards = store.shards();
  if (!shards) return fail(shards.error());
  Result<std::optional<Manifest>> manifest = fail(Code::kNotFound, "it is not needed");
  if (*shards != nullptr) manifest = read_unchecked_manifest(store, step.run, step.step);
  if (!manifest && !is_damage(manifest.error())) return fail(manifest.error());
  return tidy_if_published(store, step).and_then([&](bool is_published) {
    if (!is_published || !manifest) return tidy_if_deleted(store, step);
    RunFolder folder(store, step.run);
    const std::vector<std::string> kept = *manifest ? (*manifest)->files : std::vector<std::string>();
    const Result<> tidied =
        shard ? tidy_shard(store, *shard, step, kept) : remove_all_but(folder, step, kept);
    return !tidied && is_removal(tidied.error())
               ? Result<>()
               : tidied.and_then([&] { return tidy_if_deleted(store, step); });
  });
}

}  // namespace

LateFiles::LateFiles(Node& node) : node_(node) { node_.serve(this, &LateFiles::on_tidy_after_me); }

LateFiles::DutyRef LateFiles::add(const StepName& step) {
  std::erase_if(duties_, [](const std::weak_ptr<Duty>& duty) { return duty.expired(); });
  DutyRef duty = std::make_shared<Duty>(Duty{step, node_.loop.now()});
  duties_.push_back(duty);
  return duty;
}

std::shared_ptr<void> LateFiles::note_write(const StepName& step) { return add(step); }

void LateFiles::look_later(const StepName& step, std::optional<ShardId> shard) {
  DutyRef& duty = tidying_[{step, shard}];
  const bool is_new = !duty;
  if (is_new) duty = add(step);
  *duty = {step, node_.loop.now(), false, node_.loop.now() + kHungWrite};
  if (is_new) scope_.spawn(tidy(duty, shard));
}

std::vector<LateFiles::DutyRef> LateFiles::duties() const {
  std::vector<DutyRef> open;
  for (const std::weak_ptr<Duty>& entry : duties_) {
    if (DutyRef duty = entry.lock(); duty && !duty->is_handed_on) open.push_back(std::move(duty));
  }
  return open;
}

bool LateFiles::keeps_a_drainer() const {
  return std::ranges::any_of(
      duties(), [this](const DutyRef& duty) { return node_.loop.now() <= duty->since + kHungWrite; });
}

void LateFiles::on_tidy_after_me(const TidyAfterMe& request, const Caller& caller) {
  if (node_.draining()) return caller.refuse({Code::kUnavailable, "the helper is draining"});
  for (const StepName& step : request.steps) look_later(step);
  caller.reply(NoReply());
}

// Once when the writer has gone, and once more for a request that the store had taken whole by then.
Task<> LateFiles::tidy(DutyRef duty, std::optional<ShardId> shard) {
  for (Instant due = node_.loop.now() + kTidyingPause;;) {
    if (!node_.draining()) co_await hurry_.until(due);
    while (looks_ == kMostLooks) co_await looked_.until(Instant::max());
    const Instant began = duty->since = node_.loop.now();
    const Instant last_look = duty->last_look;
    const bool is_last = began >= last_look || node_.draining();
    ++looks_;
    const Result<> tidied = co_await node_.in_store(Lane::kControl, tidy_step, duty->step, shard);
    --looks_;
    looked_.notify();
    const bool is_done = tidied ? is_last && duty->last_look == last_look : tidied.error().permanent();
    if (is_done || (!tidied && node_.draining())) {
      tidying_.erase({duty->step, shard});
      // Others may reach the store.
      if (!is_done && !node_.directory.ring().empty()) co_await sleep(node_.loop, kHungWrite);
      co_return;
    }
    due = tidied && duty->last_look == last_look ? last_look : node_.loop.now() + kTidyingPause;
  }
}

void LateFiles::drain(std::function<bool()> has_nothing_else) {
  hurry_.notify();
  scope_.spawn(hand_on(std::move(has_nothing_else)));
}

// To one more helper than may fail, of which one answer will do.
Task<> LateFiles::hand_on(std::function<bool()> has_nothing_else) {
  for (uint64_t turn = static_cast<uint64_t>(node_.self.incarnation) >> 1U;;) {
    co_await sleep(node_.loop, kHandingPoll);
    const std::vector<const HelperEntry*>& ring = node_.directory.ring();
    const std::vector<DutyRef> open = duties();
    if (open.empty() || ring.empty() || !has_nothing_else()) continue;
    TidyAfterMe request;
    for (const DutyRef& duty : open) request.steps.insert(duty->step);
    const Inbox<Answer<NoReply>> answers(node_.loop);
    size_t awaited = std::min<size_t>(ring.size(), node_.directory.failures() + 1);
    for (size_t i = 0; i < awaited; ++i)
      node_.ask(ring[turn++ % ring.size()]->identity.address, request, kHandingPatience, answers);
    bool is_taken = false;
    for (; awaited > 0 && !is_taken; --awaited) {
      const Answer<NoReply> answer = co_await answers;
      is_taken = answer.result.has_value();
    }
    for (const DutyRef& duty : open) duty->is_handed_on = is_taken;
    if (is_taken) node_.count("tidying_handed_on");
  }
}

}  // namespace tp
