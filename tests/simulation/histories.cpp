#include "histories.hpp"

#include "common/store/keys.hpp"
#include "common/store/results.hpp"
#include "helper/ledger/chain_store.hpp"
#include "machine.hpp"
#include "operator/restore/restore.hpp"
#include "results/reader/reader.hpp"
#include "workload.hpp"

namespace tp::sim {
namespace {

constexpr Slot kBlocksOfAStep = 2;
constexpr Duration kTimeWithDelays = 90s;
constexpr Duration kTimeWithout = 120s;

class UnwatchedDisks final : public DiskObserver {
  Label on_write(const Site& /*site*/, const Buffer& /*entry*/) override { return 0; }
};

using FolderCopy = std::map<std::string, Buffer>;  // By the keys within the folder.

FolderCopy copy_of(Files& files, const std::string& folder) {
  FolderCopy copy;
  const std::vector<StoreEntry> entries = files.list(folder).value();
  for (const StoreEntry& entry : entries) {
    const std::string name = '/' + entry.name;
    if (entry.name.starts_with('.')) continue;
    if (!entry.is_folder) copy[name] = files.read_all(folder + name).value();
    for (const auto& [key, bytes] : entry.is_folder ? copy_of(files, folder + name) : FolderCopy())
      copy[name + key] = bytes;
  }
  return copy;
}

void replace_folder(Files& files, const std::string& folder, const FolderCopy& copy) {
  for (const auto& [key, bytes] : copy_of(files, folder)) std::ignore = files.remove(folder + key);
  for (const auto& [key, bytes] : copy) std::ignore = files.put(folder + key, {bytes});
}

// What jobs have saved under one uid, or under those that it was restored from.
struct Past {
  RunId id;
  Duration began{0};
  std::vector<uint32_t> variants;  // Of its blocks, step after step.
};

struct Backup {
  FolderCopy files;
  Past past;
};

class Story {
 public:
  Story(uint64_t seed, uint32_t failures, bool tracing) : world(seed, tracing) {
    history_.cluster = &cluster;
    cluster.limits().failures.failures = failures;
    cluster.limits().ledger.idle_time = random_.around(500ms, 3s);
    if (random_.chance(0.6)) cluster.limits().least_early_flush = 1;
    for (uint64_t left = domains_to_bear(failures) + random_.from_to(1, 2); left > 0; --left) cluster.add();
    plan_steps(history_, name_, kBlocksOfAStep, 1, {});
    files_.on_change = [this](const std::string& key, Duration began) { changes_.emplace_back(key, began); };
  }

  Task<> play() {
    co_await sleep(loop_, 500ms);
    for (uint64_t rounds = random_.from_to(2, 4); rounds > 0; --rounds) {
      co_await write_steps();
      const bool restores = random_.chance(0.6);
      if (restores || random_.chance(0.5)) co_await await_parking();
      if (restores) {
        const Backup backup{copy_of(files_, layout::home_folder(name_)), now_};
        co_await write_steps();
        co_await await_parking();
        co_await go_back_to(backup);
      } else {
        rename();
      }
      releases_.spawn(release_soon());
    }
    co_await write_steps();
    files_.delays.release();
    co_await await("complete_steps_are_published", [this] {
      return count_published(files_, now_.id).value() >= now_.variants.size() / kBlocksOfAStep;
    });
    co_await sleep(loop_, 60s);  // For the sweeps.
    check();
    scheduler_.stop();
  }

  World world;
  UnwatchedDisks disks;
  Cluster cluster{world, {.domains = 100}, disks, disks};

 private:
  // A request that never ends may hold things up, so those are let go after a while.
  Task<> await(const char* promise, std::function<bool()> is_done) {
    const Duration began = scheduler_.now();
    while (!is_done() && is_in_time(promise, began)) co_await sleep(loop_, 50ms);
  }

  bool is_in_time(const char* promise, Duration began) {
    const Duration waited = scheduler_.now() - began;
    if (waited > kTimeWithDelays) files_.delays.release();
    return scheduler_.require(waited < kTimeWithDelays + kTimeWithout, promise, "{} is stuck",
                              to_string(name_));
  }

  Task<> await_parking() {
    return await("idle_run_is_parked",
                 [this] { return ChainStore(files_, now_.id).head().value().parked(); });
  }

  Task<> release_soon() {
    co_await sleep(loop_, random_.around(1ms, 2s));
    scheduler_.count("request_delayed_past_a_change", files_.delays.release());
  }

  Task<Result<Session::RunHandle>> open(Session& session) {
    for (const Duration began = scheduler_.now();;) {
      const Inbox<Result<Session::RunHandle>> opened(loop_);
      session.open(history_.runs.at(name_).declaration, 10s, opened.sink());
      const Result<Session::RunHandle> run = co_await opened;
      if (run || run.error().permanent() || !is_in_time("run_goes_on", began)) co_return run;
    }
  }

  std::unique_ptr<Session> connect() {
    Endpoint& network = networks_.emplace_back(world.fabric, loop_, Principal{"user"});
    return std::make_unique<Session>(loop_, network, SessionConfig{seeds_for(cluster, loop_), Encode::kRank});
  }

  OutgoingBlock block_at(const Past& past, size_t index) {
    return make_block(history_, {name_, index / kBlocksOfAStep, static_cast<Slot>(index % kBlocksOfAStep)},
                      past.variants.at(index));
  }

  // Each job has other values. It may end in the middle of a step, and repeats such a step's first block.
  Task<> write_steps() {
    constexpr uint64_t kStagesOfAJob = 500;
    for (uint64_t left = random_.from_to(1, 4); left > 0; --left)
      files_.delays.hold(random_.below(kStagesOfAJob));
    const std::unique_ptr<Session> session = connect();
    const Result<Session::RunHandle> run = co_await open(*session);
    if (!scheduler_.require(run.has_value(), "run_goes_on", "{}", run ? "" : run.error().message)) co_return;
    now_.id = {name_.name, name_.run, session->uid_of(*run)};
    size_t next = now_.variants.size() / kBlocksOfAStep * kBlocksOfAStep;
    now_.variants.resize(now_.variants.size() + random_.from_to(2, 5), ++jobs_);
    for (const Duration began = scheduler_.now(); next < now_.variants.size();) {
      const Inbox<Result<SendReport>> answers(loop_);
      session->send(*run, block_at(now_, next), loop_.now(), answers.sink());
      const Result<SendReport> answer = co_await answers;
      if (!scheduler_.require(answer.has_value(), "run_goes_on", "{}",
                              answer ? "" : answer.error().message) ||
          !is_in_time("run_goes_on", began))
        co_return;
      if (answer->outcome == Outcome::kSaved) ++next;
    }
    networks_.back().close_all();
  }

  void rename() {
    scheduler_.trace("THE FOLDER IS RENAMED");
    scheduler_.count("folder_renamed");
    now_.id.run = fmt::format("renamed-{}", renamed_.size());
    replace_folder(files_, layout::home_folder(now_.id), copy_of(files_, layout::home_folder(name_)));
    replace_folder(files_, layout::home_folder(name_), {});
    renamed_.push_back(now_);
    begin({});
  }

  Task<> go_back_to(Backup backup) {
    scheduler_.trace("THE BACKUP IS PUT IN PLACE");
    replace_folder(files_, layout::home_folder(name_), backup.files);
    if (random_.chance(0.5)) {
      const std::unique_ptr<Session> session = connect();
      const Result<Session::RunHandle> run = co_await open(*session);
      scheduler_.require(!run && run.error().code == Code::kConflict, "outdated_folder_takes_no_job", "{}",
                         run ? "it is opened" : run.error().message);
      networks_.back().close_all();
    }
    scheduler_.trace("THE RUN IS RESTORED");
    scheduler_.count("run_restored");
    const restore::Request request{.from = borrow_run(files_, read_run_info(files_, name_).value()),
                                   .to = {name_.name, name_.run, uid_from(random_.next())},
                                   .is_in_place = true};
    const Result<restore::Restored> restored = restore::restore_run(files_, request);
    scheduler_.require(restored.has_value(), "run_goes_on", "{}", restored ? "" : restored.error().message);
    begin(std::move(backup.past));
  }

  void begin(Past next) {
    no_uid_changes_anothers_keys();
    now_ = std::move(next);
    now_.began = scheduler_.now();
  }

  // Work that began before a uid was drawn is that of another, unless it is the declarer that drew it.
  void no_uid_changes_anothers_keys() {
    const RunId id{name_.name, name_.run, now_.id.uid};
    const std::string chain = tp::folder_of(ChainStore(files_, id).link_key(1));
    for (const auto& [key, began] : std::exchange(changes_, {})) {
      if (key == layout::declaration(id) || key == layout::intact(id)) continue;
      scheduler_.require(
          began >= now_.began || !(is_within(layout::run_folder(id), key) || is_within(chain, key)),
          "no_uid_changes_anothers_keys", "work of an earlier run changes {}", key);
    }
  }

  void has_the_values_sent(const Past& past, StepIndex step) {
    const Result<std::optional<Manifest>> manifest = read_unchecked_manifest(files_, past.id, step);
    bool is_right = manifest && *manifest && (step + 1) * kBlocksOfAStep <= past.variants.size();
    for (size_t i = 0; is_right && i < kBlocksOfAStep; ++i) {
      const StoredBlock& stored = (*manifest)->fields.at(0).blocks.at(i);
      is_right = stored.digest == block_at(past, step * kBlocksOfAStep + stored.block).digest &&
                 files_.has(layout::step_file(past.id, step, (*manifest)->files.at(stored.file)));
    }
    scheduler_.require(is_right, "results_have_the_values_sent", "step {} of {} is wrong", step,
                       to_string(past.id));
  }

  void check() {
    no_uid_changes_anothers_keys();
    renamed_.push_back(now_);
    for (const Past& past : renamed_) {
      for (StepIndex step = 0; step < count_published(files_, past.id).value(); ++step)
        has_the_values_sent(past, step);
    }
  }

  Scheduler& scheduler_ = world.scheduler;
  Random& random_ = world.random;
  Files& files_ = world.files;
  History history_{world};
  Site desk_{"user"};
  Process loop_{scheduler_, desk_};
  std::list<Endpoint> networks_;
  const RunId name_{"jet", "r"};
  Past now_;
  std::vector<Past> renamed_;
  uint32_t jobs_ = 0;
  std::vector<std::pair<std::string, Duration>> changes_;  // With when their work began.
  Scope releases_;
};

}  // namespace

SeedReport run_histories(uint64_t seed, uint32_t failures, bool tracing) {
  Story story(seed, failures, tracing);
  Scheduler& scheduler = story.world.scheduler;
  Scope scope;
  scope.spawn(story.play());
  scheduler.run();
  scheduler.tracing = false;
  SeedReport report{scheduler.breach, {}, scheduler.now(), story.world.random.next()};
  for (Host* host : story.cluster.running()) story.cluster.kill(*host, true);  // Gathers their counters.
  report.counters = scheduler.counters;
  return report;
}

}  // namespace tp::sim
