#include "operator/load/watcher.hpp"

#include "common/format/envelope.hpp"
#include "common/format/layout.hpp"
#include "common/store/declarations.hpp"

namespace tp::load {
namespace {

constexpr Duration kFastPoll = 20ms;
constexpr Duration kSlowPoll = 1s;
// One round trip to a remote store must not delay the polls of many other simulations.
constexpr size_t kMaxThreads = 64;

RunUid uid_once_declared(Store& store, const RunId& name) {
  const bool has_folder = !store.list(layout::home_folder(name)).value_or(std::vector<StoreEntry>()).empty();
  return has_folder ? identify_run(store, name).value_or(name).uid : RunUid::kUnknown;
}

}  // namespace

Result<uint64_t> manifest_fingerprint(Store& store, const RunId& run, StepIndex step) {
  return store.read(layout::manifest(run, step), 0, kEnvelopeHeaderBytes).map([](const Buffer& header) {
    return checksum(header.span());
  });
}

Watcher::Watcher(const Workload& workload, const Part& part, Store& store, const Scoreboard& board,
                 const RecordFile& record, const RecordClock& clock)
    : workload_(workload), store_(store), board_(board), record_(record), clock_(clock) {
  std::vector<uint64_t> local_ranks(workload.simulations);
  for (const RankId& id : workload.ranks_in(part)) ++local_ranks[id.simulation];
  for (uint32_t simulation = 0; simulation < workload.simulations; ++simulation) {
    if (part.owns(simulation)) watched_.push_back({simulation, local_ranks[simulation]});
  }
  const size_t count = std::min(watched_.size(), kMaxThreads);
  for (size_t i = 0; i < count; ++i) {
    threads_.emplace_back([this, i, count](const std::stop_token& stop) { watch(stop, i, count); });
  }
}

std::string Watcher::last_problem() const {
  const std::lock_guard lock(mutex_);
  return problem_;
}

void Watcher::watch(const std::stop_token& stop, size_t first, size_t stride) {
  while (!stop.stop_requested()) {
    const Instant began = Instant::clock::now();
    for (size_t i = first; i < watched_.size(); i += stride) {
      while (poll(watched_[i])) continue;
    }
    std::this_thread::sleep_until(began + kFastPoll);
  }
}

bool Watcher::poll(Watched& watched) {
  const bool slow_poll = Instant::clock::now() >= watched.next_slow_poll;
  if (slow_poll) watched.next_slow_poll = Instant::clock::now() + kSlowPoll;
  const auto worth_a_look = [&](StepIndex step) {
    // Rank 0 is a straggler if any is, and may belong to another part.
    const Duration due_after = workload_.due_after({watched.simulation, 0}, step);
    const Micros due = board_.start + static_cast<Micros>(to_seconds(due_after) * 1e6);
    const bool likely =
        board_.saved[watched.simulation] >= (step + 1) * watched.local_ranks && clock_.now() >= due;
    return step < workload_.steps && (slow_poll || likely);
  };
  if (!worth_a_look(watched.next)) return false;

  // The later step is read first: if it is there, and the earlier one is then not, the order was broken.
  RunId run = workload_.run_of(watched.simulation);
  run.uid = watched.uid;
  if (watched.next == 0 && run.uid == RunUid::kUnknown)
    run.uid = watched.uid = uid_once_declared(store_, run);
  std::optional<uint64_t> following;
  if (!watched.following_seen && worth_a_look(watched.next + 1)) {
    if (const Result<uint64_t> found = manifest_fingerprint(store_, run, watched.next + 1))
      following = *found;
  }
  const Result<uint64_t> fingerprint = manifest_fingerprint(store_, run, watched.next);
  if (!fingerprint && fingerprint.error().code != Code::kNotFound) {
    complain(fingerprint.error());
    return false;
  }
  if (fingerprint) note({watched.simulation, watched.next, clock_.now(), *fingerprint});
  if (following) {
    note({watched.simulation, watched.next + 1, clock_.now(), *following});
    watched.following_seen = true;
  }
  if (fingerprint) watched.next += std::exchange(watched.following_seen, false) ? 2 : 1;
  return fingerprint.has_value();
}

void Watcher::note(const Sighting& sighting) {
  if (const Result<> written = record_.append(sighting_line(sighting)); written) {
    ++seen_;
  } else {
    complain(written.error());
  }
}

void Watcher::complain(const Error& error) {
  const std::lock_guard lock(mutex_);
  problem_ = error.message;
}

}  // namespace tp::load
