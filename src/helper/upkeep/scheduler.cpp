#include "helper/upkeep/scheduler.hpp"

namespace tp::upkeep {
namespace {

constexpr Duration kRulePoll = 5s;
constexpr Duration kLongestBetweenListings = std::chrono::minutes(5);
constexpr size_t kVisitsForAHelper = 4;
constexpr size_t kMostVisits = 256;

// Empty if nobody has ever set a rule.
Result<std::string> read_change(Store& store) {
  const Result<Buffer> bytes = store.read_all(kUpkeepChanged);
  if (!bytes && bytes.error().code != Code::kNotFound) return fail(bytes.error());
  return bytes ? std::string(bytes->text()) : "";
}

Result<std::vector<StoreEntry>> list_notes(Store& store) { return store.list(kUpkeepNotes); }

}  // namespace

Scheduler::Scheduler(Node& node)
    : node_(node),
      took_office_(node.loop),
      changed_(node.loop),
      election_(
          node, [this] { return is_able(); }, [this] { take_office(); }) {
  node_.serve(this, &Scheduler::on_news);
  node_.directory.observe([this] { on_directory(); });
  scope_.spawn(watch_store());
  scope_.spawn(hand_out());
}

bool Scheduler::is_able() const { return node_.loop.now() < store_works_until_ && !is_unheard_; }

void Scheduler::take_office() {
  next_listing_ = {};
  between_listings_ = kRulePoll;
  store_works_until_ = node_.loop.now() + kPatience;
  is_unheard_ = false;
  rota_.wake_all(node_.loop.now());
  took_office_.ring();
  changed_.ring();
}

void Scheduler::note_published(const RunId& run) {
  for (const Identity& helper : election_.line())
    node_.rpc.tell(node_.peers.link(helper.address), StepNews{run});
}

void Scheduler::on_news(const StepNews& news, const Caller& /*caller*/) {
  if (!is_scheduler()) return;
  rota_.wake(note_name(news.run), news.run, node_.loop.now());
  changed_.ring();
}

// A run that opens may have got a note, and one that closes may have a last window.
void Scheduler::on_directory() {
  if (!is_scheduler()) return;
  for (const RunId& id : node_.directory.changed_runs()) {
    const std::string note = note_name(id);
    const RunRef run = node_.directory.run(id);
    if (rota_.has(note) ||
        (run && (asks_for_upkeep(run->declaration) || (!last_change_.empty() && !run->owner.empty()))))
      rota_.wake(note, std::nullopt, node_.loop.now());
  }
  changed_.ring();
}

Task<> Scheduler::watch_store() {
  for (bool worked = true;;
       co_await took_office_.until(is_scheduler() ? node_.loop.now() + kRulePoll : Instant::max())) {
    if (!is_scheduler()) continue;
    const bool works = co_await read_notes();
    if (!std::exchange(worked, works) && works) {
      rota_.wake_all(node_.loop.now());
      changed_.ring();
    }
    store_works_until_ = node_.loop.now() + (works ? kRulePoll + kPatience : 0s);
  }
}

Task<bool> Scheduler::read_notes() {
  const Result<std::string> change = co_await node_.in_store(Lane::kControl, read_change);
  if (change && !change->empty() && *change != last_change_) {
    last_change_ = *change;
    next_listing_ = {};
    rota_.wake_all(node_.loop.now());
  }
  if (node_.loop.now() < next_listing_) co_return change.has_value();
  const Result<std::vector<StoreEntry>> notes = co_await node_.in_store(Lane::kControl, list_notes);
  changed_.ring();
  if (!notes) co_return false;
  for (const StoreEntry& note : *notes) {
    if (note.is_file_ending("")) rota_.add(note.name, node_.loop.now());
  }
  next_listing_ = node_.loop.now() + between_listings_;
  between_listings_ = std::min(2 * between_listings_, kLongestBetweenListings);
  co_return change.has_value();
}

Task<> Scheduler::hand_out() {
  for (;;) {
    const size_t most = std::min(kVisitsForAHelper * node_.directory.ring().size(), kMostVisits);
    const Instant due =
        is_scheduler() && rota_.under_way() < most + at_windows_.size() ? rota_.next_due() : Instant::max();
    if (due <= node_.loop.now()) {
      scope_.spawn(send(rota_.take()));
    } else {
      co_await changed_.until(due);
    }
  }
}

// By rendezvous hashing, so that a new scheduler picks the helper that may be at it already. Each failure
// picks the next in that order, which ends with the scheduler itself and those that it stands in for.
Task<> Scheduler::send(Rota::Assignment assignment) {
  const auto score = [&](const HelperEntry* helper) {
    const Incarnation other = helper->identity.incarnation;
    return election_.is_self_or_senior(other)
               ? 0
               : checksum(bytes_of(assignment.note), static_cast<uint64_t>(other));
  };
  std::vector<const HelperEntry*> order = node_.directory.ring();
  const auto chosen = order.begin() + static_cast<ptrdiff_t>(assignment.failures % order.size());
  std::ranges::nth_element(order, chosen, std::greater(), score);
  const Inbox<Answer<VisitReport>> answers(node_.loop);
  const auto on_progress = [this, note = assignment.note](uint64_t progress) {
    if (progress == VisitRun::kAwaitsShares && at_windows_.insert(note).second) changed_.ring();
  };
  node_.ask((*chosen)->identity.address, VisitRun{assignment.note, assignment.run, assignment.failures},
            kPatience, answers, 0, on_progress);
  const Answer<VisitReport> answer = co_await answers;
  at_windows_.erase(assignment.note);
  is_unheard_ = !answer.result;
  if (answer.result && answer.result->follower) note_published(*answer.result->follower);
  rota_.give_back(
      assignment.note,
      answer.result ? *answer.result
                    : VisitReport{.problem = "a helper could not visit it: " + answer.result.error().message},
      node_.loop.now());
  changed_.ring();
}

}  // namespace tp::upkeep
