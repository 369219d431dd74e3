#include "helper/keeper.hpp"

#include <spdlog/spdlog.h>

#include "ledger/handover.hpp"
#include "ledger/placement.hpp"
#include "publish/settle.hpp"

namespace tp {
namespace {

constexpr Duration kReviewPause = 10ms;
constexpr Duration kSealedWait = 200ms;
constexpr Duration kTurn = 100ms;
constexpr Duration kLongTurn = 1s;
constexpr Duration kLastResortWait = 4s;
constexpr Duration kLongestPause = 2s;
constexpr Duration kWishTime = 5s;

template <class Range, class... Projection>
std::optional<int64_t> position_in(const Range& range, const HelperId& id, Projection... projection) {
  const auto found = std::ranges::find(range, id, projection...);
  if (found == range.end()) return std::nullopt;
  return found - range.begin();
}

}  // namespace

Keeper::Keeper(Node& node, Members& members, Proposer& proposer, Assembler& assembler)
    : node_(node), members_(members), proposer_(proposer), assembler_(assembler), review_(node.loop) {
  node_.directory.observe([this] { review_.ring(); });
  members_.observe([this] { review_.ring(); });
  scope_.spawn(review_runs());
}

void Keeper::wake(const RunId& run) {
  wished_until_[run] = node_.loop.now() + kWishTime;
  review_.ring();
}

bool Keeper::is_free() const {
  return std::ranges::none_of(node_.directory.runs(), [this](const auto& item) {
    const RunEntry& run = *item.second;
    if (position_in(run.ledger.members, node_.self.id, &Identity::id)) return true;
    if (!position_in(run.settlers, node_.self.id)) return false;
    const auto tending = tending_.find(item.first);
    return tending == tending_.end() || tending->second.settle_tried != run.modified;
  });
}

Task<> Keeper::review_runs() {
  for (;;) {
    co_await review_;
    if (!members_.recovered()) continue;
    std::erase_if(wished_until_, [now = node_.loop.now()](const auto& item) { return item.second <= now; });
    for (const auto& [id, run] : node_.directory.runs()) {
      update_publisher(run);
      if (const auto tending = tending_.find(id); tending != tending_.end()) {
        tending->second.changed.ring();
      } else if (duty(*run)) {
        scope_.spawn(tend(id, tending_.try_emplace(id, node_.loop).first->second));
      }
    }
    co_await sleep(node_.loop, kReviewPause);
  }
}

void Keeper::update_publisher(const RunRef& run) {
  const RunId& id = run->declaration.id;
  const auto running = publishers_.find(id);
  if (running != publishers_.end()) {
    if (running->second->config() == run->ledger.id) return;
    publishers_.erase(running);
  }
  std::shared_ptr<Member> member = members_.find(id, run->ledger.id);
  if (!member || member->standing() != Standing::kIntact) return;
  publishers_[id] = std::make_unique<Publisher>(node_, proposer_, assembler_, run, std::move(member));
}

// One helper stands by for ledgers whose own helpers are all gone.
bool Keeper::is_last_resort() const {
  const auto& ring = node_.directory.ring();
  return !ring.empty() && ring.front()->identity.incarnation == node_.self.incarnation;
}

std::optional<Keeper::Duty> Keeper::duty(const RunEntry& run) const {
  if (run.ledger.parked()) return parked_duty(run);
  const Directory& directory = node_.directory;
  const std::optional<int64_t> position = position_in(run.ledger.members, node_.self.id, &Identity::id);
  if (!position) {
    if (!is_last_resort() || !(must_move(directory, run) || could_improve(directory, run)))
      return std::nullopt;
    return Duty{.delay = kLastResortWait + longest_wait_for_lull()};
  }
  const std::shared_ptr<Member> member = members_.find(run.declaration.id, run.ledger.id);
  if (!member || member->standing() != Standing::kIntact) return Duty{};
  if (member->acceptor().sealed()) return Duty{.sealed = true, .delay = kSealedWait + *position * kTurn};
  if (node_.draining || member->ailing()) return Duty{.delay = *position * kTurn / 4};
  if (run.closed) return Duty{.delay = *position * kLongTurn};
  if (must_move(directory, run)) return Duty{.delay = kLongTurn + *position * kLongTurn};
  if (could_improve(directory, run) || fellows_.has_gone_member(run)) {
    return Duty{.delay = kTurn + *position * kLongTurn / 2};
  }
  return std::nullopt;
}

std::optional<Keeper::Duty> Keeper::parked_duty(const RunEntry& run) const {
  const auto wish = wished_until_.find(run.declaration.id);
  if (wish != wished_until_.end() && wish->second > node_.loop.now() && !run.closed && !node_.draining)
    return Duty{};
  if (const std::optional<int64_t> position = position_in(run.settlers, node_.self.id)) {
    return Duty{.settle = true, .delay = *position * kLongTurn};
  }
  if (!run.settlers.empty() && is_last_resort()) return Duty{.settle = true, .delay = kLastResortWait};
  return std::nullopt;
}

// A seal holds up the commits in flight, and in a large burst they have little time to spare. So a ledger
// that still works moves between the run's blocks, if that moment comes soon.
Instant Keeper::next_lull(const RunEntry& run) const {
  const std::shared_ptr<Member> member = members_.find(run.declaration.id, run.ledger.id);
  const bool works = member && !member->acceptor().sealed() && !member->ailing();
  return works ? member->asked_to_vote + 150ms : Instant();
}

Duration Keeper::longest_wait_for_lull() const { return 0ms; }

Task<> Keeper::tend(RunId id, Tending& tending) {
  std::optional<std::pair<Revision, Duty>> task;
  Instant due;
  Instant last_start;
  int failures = 0;
  std::string last_error;
  for (;;) {
    const RunRef run = node_.directory.run(id);
    const std::optional<Duty> duty = run ? this->duty(*run) : std::nullopt;
    if (!duty) break;
    if (task != std::pair(run->modified, *duty)) {
      task.emplace(run->modified, *duty);
      due = node_.loop.now() + duty->delay;
      last_start = due + longest_wait_for_lull();
      failures = 0;
    }
    const Instant start = std::clamp(next_lull(*run) + duty->delay, due, std::max(due, last_start));
    if (node_.loop.now() < start) {
      co_await tending.changed.until(start);
      continue;
    }
    if (duty->sealed) node_.count("handover_driven_by_sealed_member");
    // Patience starts again now and then, so that a silent helper does not cost ever more.
    const Duration least = run->ledger.parked() ? Duration(150ms) : 150ms / 2;
    Handover handover(node_, run, duty->sealed, std::max(least, Duration(150ms) * (1 << (failures % 5))));
    const std::function<bool()> may_seal = [&] {
      return node_.loop.now() >= std::min(next_lull(*run), last_start);
    };
    Task<Result<>> work = duty->settle ? settle(node_, assembler_, run) : handover.attempt(may_seal);
    const Result<> done = co_await work;
    if (duty->settle) tending.settle_tried = run->modified;
    if (!done && failures > 1 && std::exchange(last_error, done.error().message) != done.error().message) {
      spdlog::warn("the ledger of {} waits: {}", to_string(id), last_error);
    }
    const Duration pause =
        done ? kLongTurn : std::min(25ms * (1 << std::min(failures++, 8)) + 0ns, kLongestPause);
    due = node_.loop.now() + jittered(node_.loop, pause);
  }
  tending_.erase(id);
}

}  // namespace tp
