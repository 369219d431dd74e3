#include "helper/upkeep/dean.hpp"

namespace tp::upkeep {
namespace {

constexpr Duration kRulePoll = 5s;
constexpr Duration kLongestBetweenListings = std::chrono::minutes(5);
constexpr size_t kVisitsForAHelper = 4;
constexpr size_t kMostVisits = 256;

std::optional<std::string> read_change(Store& store) {
  const Result<Buffer> bytes = store.read_all(kUpkeepChanged);
  return bytes ? std::optional(std::string(bytes->text())) : std::nullopt;
}

Result<std::vector<StoreEntry>> list_notes(Store& store) { return store.list(kUpkeepNotes); }

}  // namespace

Dean::Dean(Node& node) : node_(node), took_office_(node.loop), changed_(node.loop) {
  node_.serve(this, &Dean::on_news);
  node_.directory.observe([this] { on_directory(); });
  scope_.spawn(watch_store());
  scope_.spawn(hand_out());
}

bool Dean::is_dean() const {
  const auto& helpers = node_.directory.by_age();
  return !helpers.empty() && helpers.front()->identity.incarnation == node_.self.incarnation;
}

void Dean::note_published(const RunId& run) {
  const auto& helpers = node_.directory.by_age();
  if (!helpers.empty()) node_.rpc.tell(node_.peers.link(helpers.front()->identity.address), StepNews{run});
}

void Dean::on_news(const StepNews& news, const Caller& /*caller*/) {
  rota_.wake(note_name(news.run), news.run, node_.loop.now());
  changed_.ring();
}

// A run that opens may have got a note, and one that closes may have a last window.
void Dean::on_directory() {
  if (std::exchange(was_dean_, is_dean()) != is_dean()) took_office_.ring();
  if (!is_dean()) return;
  for (const RunId& id : node_.directory.changed_runs()) {
    const std::string note = note_name(id);
    const RunRef run = node_.directory.run(id);
    if (rota_.has(note) ||
        (run && (asks_for_upkeep(run->declaration) || (has_rules_ && !run->owner.empty()))))
      rota_.wake(note, std::nullopt, node_.loop.now());
  }
  changed_.ring();
}

Task<> Dean::watch_store() {
  std::optional<std::string> seen;
  Duration between = kRulePoll;
  for (Instant next_listing;;
       co_await took_office_.until(is_dean() ? node_.loop.now() + kRulePoll : Instant::max())) {
    if (!is_dean()) {
      next_listing = {};
      between = kRulePoll;
      continue;
    }
    const std::optional<std::string> change = co_await node_.in_store(Lane::kControl, read_change);
    if (change && change != seen) {
      seen = change;
      has_rules_ = true;
      next_listing = {};
      rota_.wake_all(node_.loop.now());
    }
    if (node_.loop.now() < next_listing) continue;
    const Result<std::vector<StoreEntry>> notes = co_await node_.in_store(Lane::kControl, list_notes);
    changed_.ring();
    if (!notes) continue;
    for (const StoreEntry& note : *notes) {
      if (note.is_file_ending("")) rota_.add(note.name, node_.loop.now());
    }
    next_listing = node_.loop.now() + between;
    between = std::min(2 * between, kLongestBetweenListings);
  }
}

Task<> Dean::hand_out() {
  for (;;) {
    const size_t most = std::min(kVisitsForAHelper * node_.directory.ring().size(), kMostVisits);
    const Instant due = is_dean() && rota_.under_way() < most ? rota_.next_due() : Instant::max();
    if (due <= node_.loop.now()) {
      scope_.spawn(send(rota_.take()));
    } else {
      co_await changed_.until(due);
    }
  }
}

// By rendezvous hashing, so that a new dean picks the helper that may be at it already.
Task<> Dean::send(Rota::Assignment assignment) {
  const auto score = [&](const HelperEntry* helper) {
    const Incarnation other = helper->identity.incarnation;
    return other == node_.self.incarnation
               ? 0
               : checksum(bytes_of(assignment.note), static_cast<uint64_t>(other) + assignment.failures);
  };
  const Inbox<Answer<VisitReport>> answers(node_.loop);
  node_.ask(std::ranges::max(node_.directory.ring(), {}, score)->identity.address,
            VisitRun{assignment.note, assignment.run}, kPatience, answers);
  const Answer<VisitReport> answer = co_await answers;
  rota_.give_back(
      assignment.note,
      answer.result ? *answer.result
                    : VisitReport{.problem = "a helper could not visit it: " + answer.result.error().message},
      node_.loop.now());
  changed_.ring();
}

}  // namespace tp::upkeep
