#include "helper/hold/store_seeker.hpp"

#include "helper/hold/pack_rules.hpp"
#include "helper/node/tidy.hpp"

namespace tp {

StoreSeeker::StoreSeeker(Node& node, Stripes& stripes, Presence& presence)
    : node_(node),
      stripes_(stripes),
      copier_(node, stripes, presence),
      turn_(static_cast<uint64_t>(node.self.incarnation)) {
  node_.serve(this, &StoreSeeker::on_can_you_read);
}

void StoreSeeker::start() {
  if (!stripes_.by_step().empty() && !std::exchange(running_, true)) scope_.spawn(run());
}

Task<> StoreSeeker::run() {
  while (!stripes_.by_step().empty()) {
    co_await sleep(node_.loop, kSurveyInterval);
    const auto waits = [this](const StripeRef& stripe) {
      return stripe->is_broken() && !stripe->is_unsound &&
             node_.loop.now() - *stripe->stuck_since >= kPartnerPatience;
    };
    std::vector<StripeRef> waiting;
    for (const auto& [step, stripes] : stripes_.by_step())
      std::ranges::copy_if(stripes, std::back_inserter(waiting), waits);
    if (!waiting.empty()) co_await see_to(std::move(waiting));
  }
  running_ = false;
}

// It keeps to one helper for as long as that one serves, so that the stripes do not spread over the pool.
Task<> StoreSeeker::see_to(std::vector<StripeRef> waiting) {
  const StepName step = waiting.front()->step;
  const bool reads_it_here = co_await reads_store(node_.self.incarnation, step);
  if (reads_it_here || node_.directory.ring().empty()) co_return;
  const Identity helper = node_.directory.ring()[turn_ % node_.directory.ring().size()]->identity;
  bool serves = helper.id != node_.self.id;
  if (serves) serves = co_await reads_store(helper.incarnation, step);
  for (const StripeRef& stripe : waiting) {
    if (serves && stripe->entry && std::ranges::count(stripe->partners, helper.incarnation) == 0)
      serves = co_await copier_.copy_to(stripe, helper);
  }
  if (!serves) ++turn_;
}

Task<bool> StoreSeeker::reads_store(Incarnation helper, StepName step) {
  const HelperEntry* entry = node_.directory.helper(helper);
  if (entry == nullptr) co_return false;
  const CanYouRead question{std::move(step)};
  const Result<NoReply> answer =
      co_await node_.rpc.ask(node_.peers.link(entry->identity.address), question, kPartnerPatience);
  co_return answer.has_value();
}

void StoreSeeker::on_can_you_read(const CanYouRead& question, const Caller& caller) {
  scope_.spawn(answer(question.step, caller));
}

// One at a time, since a mount that hangs keeps each call's thread.
Task<> StoreSeeker::answer(StepName step, Caller caller) {
  for (const Instant deadline = node_.loop.now() + kPartnerPatience; is_reading_;) {
    if (node_.loop.now() >= deadline) co_return caller.refuse({Code::kUnavailable, "the store is slow"});
    co_await sleep(node_.loop, kLookInterval);
  }
  is_reading_ = true;
  const Result<bool> read = co_await node_.in_store(Lane::kControl, tidy_if_published, step);
  is_reading_ = false;
  caller.reply(read.map([](bool /*is_published*/) { return NoReply(); }));
}

}  // namespace tp
