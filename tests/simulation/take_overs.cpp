#include "take_overs.hpp"

#include "common/store/results.hpp"
#include "helper/core/generation.hpp"
#include "helper/node/take_over_keys.hpp"
#include "machine.hpp"
#include "workload.hpp"

namespace tp::sim {
namespace {

constexpr Slot kBlocksAcrossTheCopy = 3;
constexpr Duration kLongestStage = 120s;

class AnyDisk final : public DiskObserver {
  Label on_write(const Site& /*site*/, const Buffer& /*entry*/) override { return 0; }
};

// A helper's folder on one machine, and the process that runs in it.
struct Home {
  struct Life {
    Life(World& world, Home& home)
        : process(world.scheduler, home.site),
          network(world.fabric, process),
          kv(*home.etcd, process),
          workers(world.files, process),
          records(home.records, process),
          votes(home.votes, process) {}

    Process process;
    Endpoint network;
    EtcdClient kv;
    StoreWorkers workers;
    FakeJournal records;
    FakeJournal votes;
  };

  Site site;
  HelperConfig config;
  Etcd* etcd;
  Disk records;
  Disk votes;
  Generations noted_generations;
  std::list<Life> lives;
  std::unique_ptr<MovedFolder> waiter;
  std::unique_ptr<Helper> helper;
  std::unique_ptr<Generation> generation;
};

using Homes = std::vector<Home*>;

class TakeOver {
 public:
  TakeOver(uint64_t seed, uint32_t failures, bool tracing) : world(seed, tracing), failures_(failures) {
    plan_steps(history_, name_, kBlocksAcrossTheCopy, 1, {});
  }
  ~TakeOver() { std::ranges::for_each(homes_, end); }

  Task<> play() {
    Homes first;
    for (uint64_t left = domains_to_bear(failures_) + random_.from_to(0, 2); left > 0; --left)
      first.push_back(&start(add(world.etcd)));
    co_await await_serving(first);
    co_await save(first, 0);
    co_await move_one(first);
    for (uint64_t left = random_.from_to(0, 3); left > 0; --left) world.files.delays.hold(random_.below(20));
    co_await save(first, 1);

    if (random_.chance(0.7)) copy_etcd();
    Homes copies = copy_all(first);
    std::vector<Undo> pauses;
    if (random_.chance(0.5)) {
      for (Home* home : first) pauses.push_back(home->lives.back().process.pause());
    }
    for (uint64_t left = random_.from_to(0, 2); left > 0; --left) start(add(other_etcd_));
    co_await sleep(loop_, random_.around(2s, 60s));
    scheduler_.require(std::ranges::none_of(copies, [](Home* home) { return home->helper != nullptr; }),
                       "copy_waits_for_a_take_over", "a copied folder has been let in");

    for (Home* home : first) end(*home);
    // A pool that has run on has later votes than those copies.
    if (std::exchange(pauses, {}).empty()) {
      for (Home* home : copies) end(*home);
      copies = copy_all(first);
      co_await sleep(loop_, 2s);
    }
    co_await take_over(copies);
    world.files.delays.release();
    co_await save(copies, 2);
    co_await await("complete_steps_are_published",
                   [this] { return count_published(world.files, id()).value() == 1; });
    check_step();
    scheduler_.stop();
  }

  World world;

 private:
  Home& add(Etcd& etcd, const Home* original = nullptr) {
    HelperConfig config;
    config.id = config.domain = fmt::format("h{}", homes_.size());
    config.address = fmt::format("machine{}:1", homes_.size());
    config.pool = {"simulated"};
    config.failures.failures = failures_;
    if (original == nullptr)
      return homes_.emplace_back(Home{{config.id}, config, &etcd, Disk(disks_), Disk(disks_)});
    HelperConfig copied = original->config;
    copied.address = config.address;
    return homes_.emplace_back(Home{{config.id}, copied, &etcd, original->records, original->votes});
  }

  Home& start(Home& home) {
    scheduler_.trace("{} starts at {}", home.config.id, home.config.address);
    Home::Life& life = home.lives.emplace_back(world, home);
    world.fabric.listen(home.config.address, life.network);
    home.helper = std::make_unique<Helper>(
        home.config,
        HelperEnv{life.process, life.network, life.kv, life.workers, life.workers, life.records, life.votes});
    home.generation =
        std::make_unique<Generation>(home.helper->node(), home.noted_generations,
                                     [&home](const Generations& heard) { home.noted_generations = heard; });
    return home;
  }

  static void end(Home& home) {
    if (!home.helper && !home.waiter) return;
    home.lives.back().network.close_all();
    home.generation.reset();
    home.helper.reset();
    home.waiter.reset();
    home.lives.back().process.kill();
  }

  Home& start_copy_of(const Home& original, Etcd& etcd) {
    Home& home = add(etcd, &original);
    scheduler_.trace("{} waits at {}", home.config.id, home.config.address);
    Home::Life& life = home.lives.emplace_back(world, home);
    const auto let_in = [this, &home](const Generations& generations) {
      loop_.post([this, &home, generations] {
        end(home);
        home.noted_generations = generations;
        start(home);
      });
    };
    home.waiter = std::make_unique<MovedFolder>(life.process, life.network, life.kv,
                                                original.noted_generations, home.config.id, let_in);
    return home;
  }

  // Nobody renews the copied leases.
  void copy_etcd() {
    other_etcd_.restore(world.etcd.back_up());
    KvTransaction expiry;
    for (const auto& [key, row] : other_etcd_.rows()) {
      if (key.starts_with(keys::kAlive)) expiry.deletes.push_back(key);
    }
    scheduler_.after(5s, [this, expiry] { other_etcd_.apply(expiry); });
  }

  Homes copy_all(const Homes& first) {
    scheduler_.trace("THE POOL IS COPIED");
    Homes copies;
    for (const Home* home : first) copies.push_back(&start_copy_of(*home, other_etcd_));
    return copies;
  }

  Task<> move_one(Homes& pool) {
    Home*& mover = pool.at(random_.below(pool.size()));
    end(*mover);
    mover = &start_copy_of(*mover, world.etcd);
    co_await await_serving(pool);
  }

  Task<> take_over(Homes copies) {
    scheduler_.trace("THE OPERATOR TAKES OVER");
    KvTransaction words;
    for (const auto& [key, row] : other_etcd_.rows()) {
      if (key.starts_with(keys::kMoved)) words.puts.emplace_back(keys::taken_over(key), "");
    }
    other_etcd_.apply(words);
    co_await await_serving(copies);
  }

  // A request that never ends may hold things up, so those are let go after a while.
  bool is_in_time(const char* promise, Duration began) {
    const Duration waited = scheduler_.now() - began;
    if (waited > kLongestStage / 4) world.files.delays.release();
    return scheduler_.require(waited < kLongestStage, promise, "it is stuck");
  }

  Task<> await(const char* promise, std::function<bool()> is_done) {
    const Duration began = scheduler_.now();
    while (!is_done() && is_in_time(promise, began)) co_await sleep(loop_, 50ms);
  }

  Task<> await_serving(const Homes& pool) {
    return await("moved_folder_joins_its_pool", [pool] {
      return std::ranges::all_of(pool, [&](const Home* home) {
        return home->helper && home->helper->serving() &&
               std::ranges::find_first_of(home->noted_generations, pool.front()->noted_generations) !=
                   home->noted_generations.end();
      });
    });
  }

  OutgoingBlock block_in(Slot slot) { return make_block(history_, {name_, 0, slot}, 0); }

  Task<> save(Homes pool, Slot slot) {
    std::vector<Address> seeds;
    for (const Home* home : pool) seeds.push_back(home->config.address);
    Endpoint& network = networks_.emplace_back(world.fabric, loop_, Principal{"user"});
    Session session(loop_, network, SessionConfig{Seeds{seeds}, Encode::kRank});
    const Duration began = scheduler_.now();
    Result<Session::RunHandle> run = fail(Code::kUnavailable, "not yet");
    while (!run && is_in_time("run_goes_on", began)) {
      const Inbox<Result<Session::RunHandle>> opened(loop_);
      session.open(history_.runs.at(name_).declaration, 10s, opened.sink());
      run = co_await opened;
      if (!run) co_await sleep(loop_, 1s);
    }
    for (bool is_saved = false; !is_saved && is_in_time("run_goes_on", began);) {
      const Inbox<Result<SendReport>> answers(loop_);
      session.send(*run, block_in(slot), loop_.now(), answers.sink());
      const Result<SendReport> answer = co_await answers;
      is_saved = answer && answer->outcome == Outcome::kSaved;
      if (!answer) co_await sleep(loop_, 1s);
    }
    if (run) uid_ = session.uid_of(*run);
    network.close_all();
  }

  void check_step() {
    const Result<std::optional<Manifest>> found = read_unchecked_manifest(world.files, id(), 0);
    const Manifest manifest = found.value_or(std::nullopt).value_or(Manifest());
    const auto is_right = [&](const StoredBlock& stored) {
      return stored.digest == block_in(stored.block).digest &&
             world.files.has(layout::step_file(id(), 0, manifest.files.at(stored.file)));
    };
    scheduler_.require(!manifest.fields.empty() && std::ranges::all_of(manifest.fields[0].blocks, is_right),
                       "results_have_the_values_sent", "the step is wrong");
  }

  [[nodiscard]] RunId id() const { return {name_.name, name_.run, uid_}; }

  const uint32_t failures_;
  Scheduler& scheduler_ = world.scheduler;
  Random& random_ = world.random;
  History history_{world};
  Etcd other_etcd_;
  AnyDisk disks_;
  Site desk_{"user"};
  Process loop_{scheduler_, desk_};
  std::list<Endpoint> networks_;
  std::list<Home> homes_;
  const RunId name_{"jet", "r"};
  RunUid uid_ = RunUid::kUnknown;
};

}  // namespace

SeedReport run_take_overs(uint64_t seed, uint32_t failures, bool tracing) {
  TakeOver story(seed, failures, tracing);
  Scheduler& scheduler = story.world.scheduler;
  Scope scope;
  scope.spawn(story.play());
  scheduler.run();
  scheduler.tracing = false;
  return {scheduler.breach, scheduler.counters, scheduler.now(), story.world.random.next()};
}

}  // namespace tp::sim
