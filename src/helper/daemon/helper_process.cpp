#include "helper/daemon/helper_process.hpp"

#include <malloc.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "common/async/task.hpp"
#include "common/base/machine.hpp"
#include "common/base/memory_reserve.hpp"
#include "common/env/wire_version.hpp"
#include "common/net/event_loop.hpp"
#include "common/pool/private_file.hpp"
#include "helper/core/generation.hpp"
#include "helper/core/level_keeper.hpp"
#include "helper/daemon/addresses.hpp"
#include "helper/daemon/append_desk.hpp"
#include "helper/daemon/folder_writes.hpp"
#include "helper/daemon/late_store.hpp"
#include "helper/daemon/moved_folder.hpp"
#include "helper/daemon/owner_desk.hpp"
#include "helper/daemon/restart.hpp"
#include "helper/daemon/retrial.hpp"
#include "helper/daemon/revocations.hpp"
#include "helper/daemon/setup_watch.hpp"
#include "helper/daemon/stop_signals.hpp"
#include "helper/disk/segment_journal.hpp"
#include "helper/node/level.hpp"
#include "helper/setup/allegiance.hpp"
#include "helper/setup/folder_id.hpp"
#include "helper/setup/folder_place.hpp"
#include "helper/setup/helper_folder.hpp"
#include "helper/setup/services.hpp"
#include "helper/upgrade/upgrade_chore.hpp"
#include "helper/upkeep/scheduler.hpp"
#include "helper/upkeep/visitor.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kRecordSegmentBytes = uint64_t{16} << 20;
constexpr uint64_t kLeastSegments = 32;  // In the staging space, so that the last few fit in its margin.
constexpr uint64_t kVoteSegmentBytes = uint64_t{1} << 20;
constexpr Duration kStorePatience = 2s;
constexpr useconds_t kWorkersGraceUs = 200'000;  // After a drain. A slow store keeps its threads for long.

void tune_process() {
  raise_descriptor_limit();
  // A closed log pipe or a file past its limit is an error to handle, not a reason to die.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  // The first touch of fresh memory is slower than the codec. So block-sized buffers come from one heap that
  // all threads share, and only what is free at its top beyond a few of them goes back to the kernel.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  mallopt(M_ARENA_MAX, 1);
  keep_memory_reserve();
}

constexpr size_t kDrawnDigits = 10;

HelperId draw_id() { return host_name() + "-" + key_to_hex(random_key()).substr(0, kDrawnDigits); }

// Makes the folder this process's own, and fills in all of the configuration but the address.
Result<> take_identity(HelperConfig& config) {
  config.dir = fs::weakly_canonical(fs::absolute(config.dir));
  config.pid = getpid();
  if (config.domain.empty()) config.domain = host_name();
  if (!read_small_file(fs::path(config.dir) / kFolderIdFile).value_or("").empty() ||
      read_helper_id(config.dir))
    config.ledger.renew_folder_id = std::bind_front(renew_folder_id, config.dir);
  return claim_helper_folder(config.dir, config.id, draw_id()).and_then([&](const HelperId& id) {
    config.id = id;
    return settle_folder_id(config.dir, true).map([&](uint64_t number) { config.ledger.folder_id = number; });
  });
}

// Sets `advertised` to the whole address that others are to use.
Result<std::unique_ptr<Network>> listen(EventLoop& loop, const PoolFile& pool, const AddressOptions& wanted,
                                        Address& advertised) {
  const Result<AddressPlan> plan = plan_addresses(wanted, pool.seeds, network_facts());
  if (!plan) return fail(plan.error());
  Result<EventLoop::Listening> listening;
  for (const uint16_t port : plan->listen_ports) {
    listening = loop.listen(fmt::format("{}:{}", plan->listen_host, port), pool.credentials.key);
    if (listening) break;
  }
  if (!listening) return fail(listening.error());
  const uint16_t port = plan->advertised_port != 0 ? plan->advertised_port : listening->port;
  advertised = fmt::format("{}:{}", plan->advertised_host, port);
  listening->network->on_new_stranger = [](const Stranger& peer) {
    spdlog::warn("refused a program on {}, which speaks wire version {} and this helper version {}",
                 peer.host, peer.wire_version, kWireVersion);
  };
  return std::move(listening->network);
}

Task<> announce_when_serving(EventLoop& loop, const Helper& helper, const HelperConfig& config,
                             LateStore& store, const bool& leaving) {
  Instant remind = loop.now() + 5s;
  while (!helper.serving()) {
    co_await sleep(loop, 20ms);
    if (leaving || loop.now() < remind) continue;
    spdlog::warn("not yet in the pool; is etcd reachable?");
    remind = loop.now() + 30s;
  }
  store.note_has_joined();
  announce_phase(config.dir, HelperPhase::kServing);
  spdlog::info("serving as {} at {}, in domain {}", config.id, config.address, config.domain);
}

Task<> stop_when_refused(EventLoop& loop, const Helper& helper) {
  while (!helper.refusal()) co_await sleep(loop, 500ms);
  loop.stop();
}

Task<> drain_when_unfit(Loop& loop, const LateStore& store, std::function<void()> drain) {
  while (!store.refusal()) co_await sleep(loop, 500ms);
  drain();
}

Task<> count_while_in_use(Node& node, LateStore& store) {
  for (;; co_await sleep(node.loop, 2s)) {
    if (!node.directory.runs().empty()) store.note_pool_is_in_use();
    store.note_is_oldest(node.is_oldest());
  }
}

// For a helper that `tidepool take-over` could not reach.
Task<> pass_on_take_overs(Loop& loop, LateStore& store, Helper& helper) {
  for (;; co_await sleep(loop, 500ms)) {
    if (store.take_news_of_take_over()) helper.note_take_over();
  }
}

// The new incarnation waits outside the pool, like any other that starts without the store. A wait for a twin
// ends by itself, and after a power loss all that boot late would drain to the first two.
Task<> stand_aside_without_store(EventLoop& loop, Helper& helper, const LateStore& store,
                                 const bool& leaving) {
  constexpr Duration kTimeToProveTheStore = 4s;
  for (Instant from = loop.now();; co_await sleep(loop, 100ms)) {
    if (store.awaits_a_twin()) from = loop.now() + kTimeToProveTheStore;
    if (loop.now() >= from && helper.is_alone_without_store()) break;
  }
  spdlog::warn("the store is back for the other helpers and not for this one, which drains and waits for it");
  helper.drain(
      [&] { leaving || helper.refusal() ? loop.stop() : restart_process("drained for want of the store"); });
}

// Only a start takes in a journal's entries.
Task<> restart_once_readable(const HelperEnv& env, const Journal& journal) {
  if (!journal.has_unread_parts()) co_return;
  for (Duration pause = 1s;; pause = std::min<Duration>(2 * pause, 60s)) {
    co_await sleep(env.loop, pause);
    const Inbox<bool> trial(env.loop);
    offload(
        env.workers, Lane::kControl, [&journal] { return journal.could_read_all(); }, trial);
    const bool is_readable = co_await trial;
    if (is_readable) restart_process("its disk reads again");
  }
}

// Only work that must come to an end counts.
Task<> show_headway(const HelperEnv& env, const Helper& helper, std::string dir) {
  for (uint64_t shown = 0;;) {
    co_await sleep(env.loop, 250ms);
    HelperReport report = helper.report();
    const uint64_t done = report.counters["packs_written"] + report.counters["steps_published"] +
                          report.counters["steps_settled"];
    if (std::exchange(shown, done) == done) continue;
    const Inbox<bool> written(env.loop);
    offload(
        env.workers, Lane::kControl, [dir] { return announce_headway(dir); }, written);
    co_await written;
  }
}

Result<> serve(EventLoop& loop, const HelperConfig& config, LateStore& store, const HelperEnv& env,
               FolderWrites& writes, uint8_t level, const std::string& release) {
  const SetupWatch setup(loop, env.workers, release, config.dir, config.analysis.plugin_dir);
  Helper helper(config, env);
  helper.report_setup([&setup] { return setup.setup(); });
  std::optional<Error> wrong_release;
  const LevelKeeper level_keeper(
      helper.node(), level,
      [&](uint8_t raised) {
        spdlog::info("the pool has level {}", raised);
        writes.make([dir = config.dir, raised] {
          if (const Result<> kept = remember_level(dir, raised); !kept) spdlog::warn(kept.error().message);
        });
      },
      [&](Error why) {
        wrong_release = std::move(why);
        loop.stop();
      });
  Revocations revocations(helper.node(), env.network, store, config.dir, writes);
  const Generation generation(helper.node(), read_place(config.dir).value_or(FolderPlace()).generations,
                              [&](const Generations& heard) {
                                writes.begin([dir = config.dir, heard] {
                                  if (const Result<> kept = note_generations(dir, heard); !kept)
                                    spdlog::warn(kept.error().message);
                                });
                              });
  OwnerDesk owner_desk(helper.node());
  AppendDesk append_desk(helper.node());
  upkeep::Scheduler scheduler(helper.node());
  upkeep::Visitor visitor(helper.node(), helper.users(), helper.analyst());
  helper.on_upkeep_due(std::bind_front(&upkeep::Scheduler::note_published, &scheduler));
  helper.report_upkeep_waits(std::bind_front(&upkeep::Scheduler::waits, &scheduler));
  Scope retrial;
  retrial.spawn(retry_refused_steps(helper.node()));
  bool leaving = false;
  Scope scope;
  const auto drain = [&] {
    if (std::exchange(leaving, true)) return;
    writes.begin([dir = config.dir] { announce_phase(dir, HelperPhase::kDraining); });
    helper.drain([&] { loop.stop(); });
    scope.spawn(show_headway(env, helper, config.dir));
  };
  const StopSignals signals(loop, drain);
  scope.spawn(drain_when_unfit(loop, store, drain));
  scope.spawn(count_while_in_use(helper.node(), store));
  scope.spawn(pass_on_take_overs(loop, store, helper));
  scope.spawn(stand_aside_without_store(loop, helper, store, leaving));
  scope.spawn(announce_when_serving(loop, helper, config, store, leaving));
  scope.spawn(stop_when_refused(loop, helper));
  scope.spawn(upgrade::upgrade_store_when_oldest(helper.node()));
  for (const Journal* journal : {&env.records, &env.votes}) scope.spawn(restart_once_readable(env, *journal));
  loop.run();
  if (wrong_release) return fail(*wrong_release);
  if (const std::optional<Error> refusal = helper.refusal()) return fail(*refusal);
  // Nothing here is needed any more, so a thread that hangs on the disk or in the store is not waited for.
  std::signal(SIGALRM, [](int /*signal*/) { std::_Exit(0); });
  alarm(10);
  writes.wait();
  std::ignore = renew_folder_id(config.dir);  // For its link elsewhere. A start here does it again.
  announce_phase(config.dir, HelperPhase::kDrained);
  spdlog::info("drained; {} may be deleted", config.dir);
  if (const std::optional<Error> refusal = store.refusal()) return fail(*refusal);
  ualarm(kWorkersGraceUs, 0);  // It exits with 0, and so short a one could overtake an error.
  return {};
}

}  // namespace

Result<> run_helper_process(const PoolFile& pool, HelperProcessOptions options) {
  StopSignals::block();
  tune_process();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("helper"));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v");
  spdlog::cfg::load_env_levels();
  if (pool.etcd_endpoints.empty()) return fail(Code::kInvalid, "the pool file lists no etcd endpoints");
  HelperConfig& config = options.config;
  config.feed.seeds = pool.seeds;
  config.signing_key = derive_signing_key(pool.credentials.key);
  const uint8_t level = std::max(pool.level, remembered_level(config.dir));
  if (level > kWireVersion) return check_level(level);
  if (Result<> taken = take_identity(config); !taken) return taken;
  if (Result<> own = remember_pool(config.dir, pool); !own) return own;
  if (Result<> let_in = wait_if_moved(pool, config.dir, config.id); !let_in) return let_in;
  config.failures =
      std::max(FailureSetting{pool.failures_changed, pool.failures}, remembered_failures(config.dir));
  FolderWrites writes;
  config.on_failures = [&writes, dir = config.dir](FailureSetting setting) {
    spdlog::info("the pool is set to bear {} failures", setting.failures);
    writes.make([dir, setting] {
      if (const Result<> kept = remember_failures(dir, setting); !kept) spdlog::warn(kept.error().message);
    });
  };

  LateStore store(pool, config.dir);
  config.store_location = pool.store;
  config.ledger.may_be_a_clone = [&store] { return store.may_be_a_clone(); };
  config.on_store_proved = [&store] {
    if (const Result<> kept = store.remember(); !kept) spdlog::warn(kept.error().message);
  };
  store.await_first_try(kStorePatience);
  if (const std::optional<Error> refusal = store.refusal()) return fail(*refusal);
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  const auto records =
      open_segment_journal(*loop, fs::path(config.dir) / "records",
                           std::min(kRecordSegmentBytes, config.staging_bytes / kLeastSegments));
  if (!records) return fail(records.error());
  const auto votes =
      open_segment_journal(*loop, fs::path(config.dir) / "votes", kVoteSegmentBytes, Reserve::kForAFullDisk);
  if (!votes) return fail(votes.error());
  const Result<std::unique_ptr<Network>> network =
      listen(*loop, pool, {options.listen, config.address, options.interface}, config.address);
  if (!network) return fail(network.error());
  EtcdConfig etcd = etcd_config(pool);
  // Only a new incarnation weighs its disk against etcd.
  etcd.on_gone_back = config.feed.on_gone_back = [] { restart_process("etcd has been emptied or restored"); };
  const std::unique_ptr<Kv> kv = open_etcd(*loop, std::move(etcd));
  std::unique_ptr<Workers> workers = loop->workers();
  // Each lane gets a thread now, before a burst in another can take the last that the system allows.
  for (size_t lane = 0; lane < kLanes; ++lane)
    workers->run(
        static_cast<Lane>(lane), [] {}, [] {});
  Result<> served = serve(*loop, config, store, {*loop, **network, *kv, *workers, store, **records, **votes},
                          writes, level, options.release);
  workers.reset();
  if (alarm(0) > 0) alarm(2);
  return served;
}

}  // namespace tp
