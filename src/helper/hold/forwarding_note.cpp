#include "helper/hold/forwarding_note.hpp"

#include "common/protocol/tuning.hpp"

namespace tp {
namespace {

constexpr Duration kTellingPoll = 5ms;
constexpr Duration kRemembered = 10min;  // Far longer than a receipt or a commit stays good.

}  // namespace

bool ForwardingNote::covers(const StepName& step) const {
  const auto last = last_steps.find(step.run);
  return last != last_steps.end() && step.step <= last->second;
}

void ForwardingNote::add(const StepName& step, const Holders& keepers, const Directory& pool) {
  std::erase_if(last_steps, [&](const auto& run) { return run.first != step.run && !pool.run(run.first); });
  if (last_steps.empty()) *this = {};
  StepIndex& last = last_steps[step.run];
  last = std::max(last, step.step);
  std::set<std::string_view> domains;
  for (const Incarnation keeper : keepers) {
    heirs.insert(keeper);
    if (const HelperEntry* helper = pool.helper(keeper)) domains.insert(helper->identity.domain);
  }
  least_copies = std::min<uint32_t>(least_copies, keepers.size());
  least_domains = std::min<uint32_t>(least_domains, domains.size());
}

const ForwardingNote* ForwardingNotes::last_of(Incarnation helper) const {
  const auto found = of_drained_.find(helper);
  return found == of_drained_.end() ? nullptr : &found->second;
}

void ForwardingNotes::on_last_forwarding_note(const LastForwardingNote& notice, const Caller& caller) {
  for (; !by_age_.empty() && node_.loop.now() - by_age_.front().first > kRemembered; by_age_.pop_front())
    of_drained_.erase(by_age_.front().second);
  of_drained_[notice.from] = notice.forwarding_note;
  by_age_.emplace_back(node_.loop.now(), notice.from);
  caller.reply(NoReply());
}

// An idle helper's receipts are in no commit, so the shrink of an idle pool costs no messages.
void ForwardingNotes::drain(std::function<bool()> has_nothing_else) {
  is_telling_ = last_receipt_ > node_.loop.now() - kLongestRest || !has_nothing_else();
  if (is_telling_) scope_.spawn(tell_pool(std::move(has_nothing_else)));
}

// Any helper may get a commit. One that has not heard only has the rank place its block again.
Task<> ForwardingNotes::tell_pool(std::function<bool()> has_nothing_else) {
  while (!has_nothing_else()) co_await sleep(node_.loop, kTellingPoll);
  const LastForwardingNote notice{node_.self.incarnation, own_};
  const Inbox<Result<NoReply>> answers(node_.loop);
  size_t awaited = node_.directory.ring().size();
  for (const HelperEntry* helper : node_.directory.ring())
    node_.rpc.call(node_.peers.link(helper->identity.address), notice, {kLeastLate}, answers.sink());
  for (; awaited > 0; --awaited) co_await answers;
  is_telling_ = false;
}

}  // namespace tp
