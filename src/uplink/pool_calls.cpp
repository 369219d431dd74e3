#include "uplink/pool_calls.hpp"

namespace tp {
namespace {

std::optional<uint32_t> life_at(const View& view, const Address& address) {
  const auto found = std::ranges::find(view.helpers, address, &ViewEntry::address);
  return found == view.helpers.end() ? std::nullopt : std::optional(found->life);
}

// Versions go back when etcd is restored. But a helper that has started since `old` was made knows better.
bool comes_after(const View& view, const Address& from, const View& old) {
  const std::optional<uint32_t> now = life_at(view, from);
  return view.version > old.version || (now && life_at(old, from).value_or(*now) != *now);
}

}  // namespace

PoolCalls::PoolCalls(Loop& loop, Rpc& rpc, Peers& peers, Routes& routes, Seeds seeds)
    : loop_(loop), rpc_(rpc), peers_(peers), routes_(routes), seeds_(std::move(seeds)) {}

Task<Result<PoolCalls::Answer>> PoolCalls::ask(Question question) {
  last_run_ = question.run;
  const Inbox<Heard> answers(loop_);
  const Race race = std::make_shared<std::optional<Instant>>();
  std::vector<Call> calls;
  Error cause{Code::kTimeout, "no helper answers"};
  Instant next_call = loop_.now();
  uint32_t tries = 0;
  uint32_t failures = 0;
  std::set<Address> tried;  // In vain.
  std::vector<Error> denials;
  while (loop_.now() < question.deadline) {
    if (loop_.now() >= next_call) {
      const Address to = under_way(question, calls) < int64_t{kCallsAtOnce}
                             ? choose(question, calls, tried, tries++, failures)
                             : Address();
      if (!to.empty()) calls.push_back({to, loop_.now(), routes_.is_resting(to, loop_.now())});
      if (!to.empty()) call(question, calls.back(), race, answers);
      const Duration late = routes_.late_after(Routes::Wait::kVotes, to, loop_.now());
      next_call = loop_.now() + late * std::max<int64_t>(under_way(question, calls), 1);
      if (tries >= kCallsAtOnce) reload_seeds();
      if (tries > kCallsAtOnce && question.is_vote) doubt_view();
    }
    std::optional<Heard> heard = co_await answers.until(std::min(next_call, question.deadline));
    if (!heard) continue;
    const auto ended = std::ranges::find(calls, heard->from, &Call::to);
    const Instant now = loop_.now();
    if (heard->reply) {
      *race = now;
      if (question.is_vote) routes_.note_wait(Routes::Wait::kVotes, ended->to, now - ended->began, now);
      for (const Call& overtaken : std::span(calls.begin(), ended)) routes_.note_failed(overtaken.to, now);
      co_return Answer{std::move(heard->from), std::move(*heard->reply)};
    }
    const bool has_just_gone = !ended->was_resting && routes_.is_resting(ended->to, now);
    calls.erase(ended);
    cause = heard->reply.error();
    if (is_final(cause)) co_return fail(cause);
    // An address may be a stranger's by now, so a key is wrong only if no seed takes it.
    tried.insert(heard->from);
    if (cause.code == Code::kDenied) denials.push_back(cause);
    const auto is_tried = [&](const Address& seed) { return tried.contains(seed); };
    if (denials.size() >= kCallsAtOnce &&
        (question.is_vote || std::ranges::all_of(seeds_.addresses, is_tried)))
      co_return fail(denials.back());
    if (cause.code == Code::kNotFound && question.is_vote) on_unknown_run(question.run.id);
    cause = {Code::kUnavailable, blame(heard->from, cause)};
    next_call = now + (has_just_gone ? kRetryPause : pause_after(failures));
    ++failures;
  }
  co_return fail(cause);
}

// A machine that is switched off says nothing, and must not keep the other seeds from being asked.
int64_t PoolCalls::under_way(const Question& question, const std::vector<Call>& calls) const {
  return std::ranges::count_if(calls, [&](const Call& call) {
    return question.is_vote || *call.has_spoken || loop_.now() - call.began < kIdleTime;
  });
}

// From the third try on, every other one goes to a seed, since the whole view may be gone. Votes wait for a
// new view instead: in a crowd they would all meet at the seeds.
Address PoolCalls::choose(const Question& question, const std::vector<Call>& calls,
                          const std::set<Address>& tried, uint32_t tries, uint32_t failures) {
  if (tries == 0 && !question.first.empty()) return question.first;
  std::vector<Address> asked;
  asked.reserve(calls.size());
  for (const Call& call : calls) asked.push_back(call.to);
  const Instant now = loop_.now();
  Address helper = routes_.for_call(question.run, failures, asked, now);
  if (!helper.empty() && (question.is_vote || tries < kCopies || tries % 2 == 1)) return helper;

  const std::vector<Address>& seeds = seeds_.addresses;
  const size_t start = loop_.random() >> 1U;
  std::optional<std::pair<std::pair<bool, bool>, Address>> best;
  for (size_t i = 0; i < seeds.size(); ++i) {
    const Address& seed = seeds[(start + i) % seeds.size()];
    if (std::ranges::count(asked, seed) > 0) continue;
    const std::pair rank(tried.contains(seed), routes_.is_resting(seed, now));
    if (!best || rank < best->first) best.emplace(rank, seed);
  }
  const bool is_spent = best && best->first.first && best->first.second;
  return !best || (is_spent && !helper.empty()) ? helper : best->second;
}

void PoolCalls::call(const Question& question, const Call& made, const Race& race,
                     const Inbox<Heard>& answers) {
  const Address& to = made.to;
  const auto note_word = [has_spoken = made.has_spoken](uint64_t /*progress*/) { *has_spoken = true; };
  const LinkId link = peers_.link(to);
  const bool was_resting = made.was_resting;
  rpc_.call_raw(link, question.type, question.request, {.patience = kMemory, .on_progress = note_word},
                [this, link, to, was_resting, race, answers](const Result<Buffer>& reply) {
                  const Instant now = loop_.now();
                  if (!reply && reply.error().code == Code::kTimeout) peers_.reset_if_dead(link, kMemory);
                  if (!rpc_.is_open(link)) routes_.note_failed(to, now);
                  // It waited for the same thing as the winner did.
                  if (reply && *race && now - **race < kQueueSlack && !was_resting) routes_.note_well(to);
                  answers.push({to, reply});
                });
}

void PoolCalls::reload_seeds() {
  if (!seeds_.reload || loop_.now() - reloaded_ < kIdleTime) return;
  reloaded_ = loop_.now();
  seeds_.reload([this, alive = std::weak_ptr(alive_)](std::vector<Address> addresses) {
    if (!alive.expired() && !addresses.empty()) seeds_.addresses = std::move(addresses);
  });
}

// When nearly every lease has expired at once, the helpers are most likely still there. And versions start
// again with a new etcd.
void PoolCalls::adopt(View view, const Address& from) {
  const bool is_newer = comes_after(view, from, routes_.view());
  if (view.helpers.size() < kCopies || !(is_newer || routes_.all_are_resting(loop_.now()))) return;
  routes_.adopt(std::move(view));
  adopted_ = loop_.now();
  if (is_newer) doubt_gap_ = kLeastLate;
  if (is_newer) fetched_in_vain_ = false;
  on_view();
}

// A resize brings a new view every few milliseconds, and one that still works is in no hurry. A lower
// version mostly means that the helper lags.
void PoolCalls::heard_of_view(int64_t version, const Address& from) {
  const int64_t mine = routes_.view().version;
  const bool is_due = version > mine ? loop_.now() - fetched_ >= kIdleTime
                                     : loop_.now() - std::max(fetched_, adopted_) >= kMemory;
  if (version != 0 && version != mine && is_due && !fetching_) scope_.spawn(fetch_view(from));
}

void PoolCalls::doubt_view() {
  if (!fetching_) scope_.spawn(fetch_view({}));
}

Address PoolCalls::besides(const Address& helper) {
  const Address other = routes_.for_call({}, 0, {helper}, loop_.now());
  return other.empty() ? helper : other;
}

// The last helper of an old view that still answers may be one that has lost etcd, and knows no better.
Address PoolCalls::second_opinion() {
  const auto is_well = [this](const ViewEntry& helper) {
    return !routes_.is_resting(helper.address, loop_.now());
  };
  if (!fetched_in_vain_ || seeds_.addresses.empty() ||
      std::ranges::count_if(routes_.view().helpers, is_well) >= int64_t{kCopies})
    return {};
  reload_seeds();
  return seeds_.addresses[loop_.random() % seeds_.addresses.size()];
}

Task<> PoolCalls::fetch_view(Address from) {
  fetching_ = true;
  co_await sleep(loop_, from.empty() ? fetched_ + doubt_gap_ - loop_.now() : seeds_.view_delay);
  const Question question{.run = last_run_,
                          .type = GetView::kType,
                          .request = serialize(GetView()),
                          .deadline = loop_.now() + kLongestRest,
                          .first = from.empty() ? second_opinion() : from};
  const Result<Answer> answer = co_await ask(question);
  fetching_ = false;
  fetched_ = loop_.now();
  doubt_gap_ = std::clamp(2 * doubt_gap_, kLeastLate, kMemory);  // Unless the view has changed.
  fetched_in_vain_ = true;
  if (answer) adopt(deserialize<View>(answer->reply.span()).value_or(View()), answer->from);
}

}  // namespace tp
