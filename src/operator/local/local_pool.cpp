#include "operator/local/local_pool.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>

#include "helper/setup/helper_folder.hpp"
#include "helper/setup/store_counter.hpp"
#include "operator/admin/admin_client.hpp"
#include "operator/admin/change_failures.hpp"
#include "operator/admin/seeds.hpp"
#include "operator/admin/services.hpp"
#include "operator/local/certificates.hpp"
#include "operator/local/gathering.hpp"
#include "operator/local/hand_back.hpp"
#include "operator/local/local_autoscaler.hpp"
#include "operator/local/local_etcd.hpp"
#include "operator/local/local_helpers.hpp"
#include "operator/local/migration.hpp"
#include "operator/local/moved_pool.hpp"
#include "operator/local/orphans.hpp"
#include "operator/local/own_pool.hpp"
#include "operator/local/process.hpp"
#include "operator/local/resize_plan.hpp"

namespace tp::local {
namespace {

namespace fs = std::filesystem;

// Runs `command` while no other runs on this folder.
Result<> exclusively(const PoolFolder& folder, const Waiting& waiting,
                     const std::function<Result<>()>& command) {
  const fs::path file = folder.command_lock();
  // Whoever can read it can lock it. And root may be here in a folder of another account's, who can make
  // links.
  const int opened = ::open(file.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR);
  const std::unique_ptr<FILE, int (*)(FILE*)> lock(opened < 0 ? nullptr : ::fdopen(opened, "w"), std::fclose);
  if (!lock)
    return fail(Code::kInvalid, "cannot open {}: {}", file.string(), std::generic_category().message(errno));
  const Progress now_and_then = throttled(waiting.progress);
  int refusal = 0;
  const bool is_free = poll_until(5 * waiting.patience, [&] {
    refusal = flock(fileno(lock.get()), LOCK_EX | LOCK_NB) == 0 ? 0 : errno;
    if (refusal == EWOULDBLOCK) now_and_then("waiting for another tidepool command on this pool to finish");
    return refusal != EWOULDBLOCK;
  });
  if (!is_free) return fail(Code::kTimeout, "another tidepool command still holds {}", file.string());
  if (refusal != 0) return fail(lock_failure(file, refusal));
  try {
    return command();
  } catch (const fs::filesystem_error& error) {
    return fail(Code::kUnavailable, "{}", error.what());
  }
}

// That of a new pool, if its file cannot be read. Whoever needs the file says so.
uint32_t failures_of(const PoolFolder& folder) {
  return read_pool_file(folder.pool_file()).value_or(PoolFile()).failures;
}

int least_size(uint32_t failures) { return static_cast<int>(domains_to_bear(failures)); }

Result<> check_size(int helpers, uint32_t failures) {
  if (failures > 1 && helpers < least_size(failures)) return scaling::check_bears(helpers, failures);
  if (helpers >= kMinHelpers && helpers <= kMaxHelpers) return {};
  return fail(Code::kInvalid, "a local pool has {} to {} helpers, not {}", kMinHelpers, kMaxHelpers, helpers);
}

std::set<fs::path> running_in(const PoolFolder& folder) {
  std::set<fs::path> running;
  for (const fs::path& home : folder.process_folders()) {
    if (folder_holder(home)) running.insert(home);
  }
  return running;
}

// Writes the keys, and last the pool file: a folder without one is still new.
Result<> create(PoolFolder& folder, const UpOptions& options) {
  if (!running_in(folder).empty())
    return fail(Code::kNotFound, "{} is gone while the pool runs; put it back", folder.pool_file().string());
  std::vector<std::string> names{helper_name(1)};
  for (const fs::path& member : folder.etcd_folders()) names.push_back(member.filename());
  return folder.assign_ports(names).and_then([&] { return write_certificates(folder.tls()); }).and_then([&] {
    return write_pool_file(folder.pool_file(), {.seeds = {folder.address(helper_name(1))},
                                                .credentials = {.key = random_key()},
                                                .store = options.store.empty() ? "store" : options.store,
                                                .etcd_endpoints = etcd_endpoints(folder),
                                                .etcd_ca_file = "tls/ca.pem",
                                                .etcd_cert_file = "tls/client.pem",
                                                .etcd_key_file = "tls/client.key",
                                                .failures = options.failures.value_or(1),
                                                .level = kWireVersion});
  });
}

// Makes the folder's settings and pool file agree with `options`, or refuses.
Result<> configure(PoolFolder& folder, const UpOptions& options, const Progress& progress) {
  const bool used = fs::exists(folder.pool_file());
  if (Result<> loaded = folder.load_settings(); !loaded && (used || loaded.error().code != Code::kNotFound))
    return loaded;
  Settings& settings = folder.settings;
  const int members = options.etcd_members.value_or(settings.etcd_members);
  if (used && members != settings.etcd_members)
    return fail(Code::kConflict, "this pool was made with --etcd-members {}", settings.etcd_members);
  settings.etcd_members = members;
  for (const auto& [option, value] : options.helper_options) settings.helper_options[option] = value;
  if (options.limits || options.helpers) settings.limits = options.limits.value_or(scaling::Limits());

  Result<PoolFile> pool =
      PoolFile{.store = options.store.empty() ? (folder.root() / "store").string() : options.store};
  if (used) pool = read_pool_file(folder.pool_file());
  if (!pool) return fail(pool.error());
  if (!options.store.empty() &&
      fs::weakly_canonical(options.store + "/.") != fs::weakly_canonical(pool->store + "/."))
    return fail(Code::kConflict, "this pool's store is {}, and cannot be changed", pool->store);
  if (Result<> gathered = gather_if_needed(folder.root(), *pool, progress); !gathered) return gathered;
  // Any trouble with the store shows in the check.
  if (used && put_marker_back(*pool, false).value_or(false))
    fmt::print(stderr, "The store had lost its marker, and has it again.\n");
  if (Result<> usable = check_store(*pool, used ? StoreAge::kMustExist : StoreAge::kMayBeNew); !usable) {
    // It may be full, and only a running pool can close the run that fills it. Helpers check it for
    // themselves.
    if (!used || usable.error().permanent() || !check_store_is_there(*pool)) return usable;
    fmt::print(stderr, "{}; publishing waits until it takes writes\n", usable.error().message);
  }
  folder.make_subfolders();
  return used ? Result<>() : create(folder, options);
}

// Deletes the folders of helpers that have finished draining, and plans for the rest.
ResizePlan plan_for(const PoolFolder& folder, int helpers) {
  std::set<int> present;
  std::set<int> leaving;
  for (const int number : folder.helper_numbers()) {
    const FolderState state = inspect_helper_folder(folder.helper(number));
    if (state.disposable()) {
      fs::remove_all(folder.helper(number));
      continue;
    }
    present.insert(number);
    if (state.pid && state.phase >= HelperPhase::kDraining) leaving.insert(number);
  }
  return plan_resize(present, leaving, helpers, least_size(failures_of(folder)));
}

Result<> write_seeds(const PoolFolder& folder, const std::vector<int>& helpers) {
  std::vector<Address> seeds;
  for (size_t i = 0; i < std::min(helpers.size(), kSeedCount); ++i)
    seeds.push_back(folder.address(helper_name(helpers[i])));
  return replace_seeds(folder.pool_file(), seeds);
}

// Succeeds if the pool's view is what the plan asked for.
Result<> compare_view(const PoolFolder& folder, const ResizePlan& plan) {
  const Result<PoolStatus> status = read_pool_file(folder.pool_file()).and_then([](const PoolFile& pool) {
    return AdminClient(pool).pool_status();
  });
  if (!status) return fail(status.error());
  std::map<HelperId, int64_t> active;
  for (const HelperStatus& helper : status->helpers) {
    if (helper.state == HelperState::kActive) active[helper.id] = helper.pid;
  }
  for (const int number : plan.keep) {
    const std::optional<pid_t> pid = folder_holder(folder.helper(number));
    if (!pid || (active[helper_name(number)] != *pid && !is_paused(*pid)))
      return fail(Code::kUnavailable, "{} is not active in the pool's view", helper_name(number));
  }
  for (const int number : plan.drain) {
    if (std::ranges::count(status->helpers, helper_name(number), &HelperStatus::id) != 0)
      return fail(Code::kUnavailable, "{} is still in the pool's view", helper_name(number));
  }
  return {};
}

std::vector<int> dead_among(const PoolFolder& folder, std::vector<int> numbers) {
  std::erase_if(numbers, [&](int number) {
    const FolderState state = inspect_helper_folder(folder.helper(number));
    return state.pid || state.disposable();
  });
  return numbers;
}

// All its helpers have one pool file, so none can have the wrong store. They report any trouble with it.
void name_store_if_stopped(const PoolFolder& folder) {
  if (folder.helper_numbers().empty())
    std::ignore = read_pool_file(folder.pool_file()).and_then(name_store_in_etcd);
}

// Every folder is started before any helper drains: after a crash, a ledger may need all of its members.
Result<> carry_out(PoolFolder& folder, const ResizePlan& plan, const Waiting& waiting) {
  const auto start = [&] {
    std::vector<int> numbers = dead_among(folder, plan.drain);
    numbers.insert(numbers.begin(), plan.keep.begin(), plan.keep.end());
    return start_helpers(folder, numbers, waiting.patience, waiting.progress);
  };
  return check_has_not_moved(folder)
      .and_then([&] { return start_etcd(folder, waiting.progress); })
      .map([&] { name_store_if_stopped(folder); })
      .and_then([&] { return migrate_if_needed(folder, waiting.progress); })
      .and_then(start)
      .and_then([&] { return apply_helper_options(folder, plan.keep, waiting.patience, waiting.progress); })
      .and_then([&] { return write_seeds(folder, plan.keep); })
      .and_then([&] { return drain_helpers(folder, plan.drain, waiting.patience, waiting.progress); });
}

// Plans afresh until the view agrees, since a helper may die, or be told to drain, at any moment.
Result<> resize(PoolFolder& folder, int helpers, const Waiting& waiting) {
  constexpr int kRounds = 10;
  const int fixed = std::min(helpers, least_size(failures_of(folder)));
  folder.settings.helpers = helpers;
  Result<> outcome = folder.save_settings();
  if (!outcome) return outcome;
  for (int round = 0; round < kRounds; ++round) {
    const ResizePlan plan = plan_for(folder, helpers);
    if (outcome = carry_out(folder, plan, waiting); !outcome) return outcome;
    const Progress now_and_then = throttled(waiting.progress);
    poll_until(waiting.patience / kRounds, [&] {
      outcome = compare_view(folder, plan);
      if (outcome) return true;
      now_and_then("waiting: " + outcome.error().message);
      return !dead_among(folder, plan.keep).empty() || etcd_has_stopped_member(folder);
    });
    // One of the lowest numbers may have been draining, and is free only now.
    if (outcome && plan.keep[fixed - 1] == fixed) break;
  }
  return outcome;
}

Result<> drain_all(PoolFolder& folder, const Waiting& waiting) {
  const ResizePlan plan = plan_for(folder, 0);
  if (plan.drain.empty()) return {};
  if (Result<> in_place = check_has_not_moved(folder); !in_place) return in_place;
  for (const fs::path& home : folder.process_folders()) resume_holder(home);
  // The dead could not join helpers of another release. All that those have saved is in their folders.
  if (!dead_among(folder, plan.drain).empty() && !check_not_refused(folder.root())) {
    waiting.progress("the running helpers refuse this program, so all are started again before they drain");
    kill_holders(folder.helper_folders());
  }
  if (Result<> started = start_etcd(folder, waiting.progress); !started) return started;
  if (Result<> migrated = migrate_if_needed(folder, waiting.progress); !migrated) return migrated;
  // One that does not start must not keep the others from draining, and is reported with those that cannot.
  const std::vector<int> dead = dead_among(folder, plan.drain);
  if (const Result<> started = start_helpers(folder, dead, waiting.patience, waiting.progress); !started)
    waiting.progress(started.error().message);
  return drain_helpers(folder, plan.drain, waiting.patience, waiting.progress);
}

Result<> check_sizes(const UpOptions& options, uint32_t failures) {
  if (!options.limits) return check_size(options.helpers.value_or(least_size(failures)), failures);
  const scaling::Limits& limits = *options.limits;
  if (Result<> valid = scaling::check_limits(limits); !valid) return valid;
  if (Result<> enough = check_size(limits.least, failures); !enough) return enough;
  const int first = options.helpers.value_or(limits.least);
  if (first >= limits.least && first <= limits.most) return check_size(first, failures);
  return fail(Code::kInvalid, "--helpers {} is not from --min {} to --max {}", first, limits.least,
              limits.most);
}

// A pool that follows its load starts small, unless it is running already.
int starting_size(const Settings& settings, bool running) {
  if (!settings.follows_load()) return settings.helpers;
  return std::clamp(running ? settings.helpers : 0, settings.limits.least, settings.limits.most);
}

// False if there were none.
bool stop_orphans(const PoolFolder& folder, const Waiting& waiting) {
  const size_t count = kill_orphans(folder);
  if (count > 0) waiting.progress(fmt::format("Killed {} processes whose folders were deleted.", count));
  return count > 0;
}

Result<> check_running(const PoolFolder& folder) {
  if (!running_in(folder).empty()) return {};
  return fail(Code::kUnavailable, "the pool in {} is not running; `tidepool up` starts it",
              folder.root().string());
}

}  // namespace

Result<int> up(const fs::path& dir, const UpOptions& options, const Waiting& waiting) {
  PoolFolder folder(dir);
  const uint32_t failures = options.failures.value_or(failures_of(folder));
  if (Result<> valid = check_sizes(options, failures); !valid) return fail(valid.error());
  if (!fs::exists(folder.settings_file()))
    stop_orphans(folder, waiting);  // They would write to the new pool.
  std::error_code error;
  fs::create_directories(folder.root(), error);
  if (error) return fail(Code::kInvalid, "cannot make {}: {}", folder.root().string(), error.message());
  const auto command = [&]() -> Result<> {
    if (Result<> configured = configure(folder, options, waiting.progress); !configured) return configured;
    const std::set<fs::path> before = running_in(folder);
    const int helpers = options.helpers.value_or(
        std::max(starting_size(folder.settings, !before.empty()), least_size(failures)));
    stop_autoscaler(folder);
    Result<> resized = resize(folder, helpers, waiting);
    if (resized && options.failures) resized = change_failures(folder.pool_file(), failures);
    if (resized) resized = restart_autoscaler(folder);
    if (resized) return {};
    std::vector<fs::path> started;
    std::ranges::set_difference(running_in(folder), before, std::back_inserter(started));
    kill_holders(started);
    return resized;
  };
  return exclusively(folder, waiting, command).map([&] { return folder.settings.helpers; });
}

Result<> scale(const fs::path& dir, int helpers, const Waiting& waiting) {
  PoolFolder folder(dir);
  const auto command = [&]() -> Result<> {
    if (Result<> loaded = folder.load_settings(); !loaded) return loaded;
    if (Result<> running = check_running(folder); !running) return running;
    if (folder.settings.follows_load())
      waiting.progress(
          "The pool no longer follows its load. `tidepool up --min N --max M` makes it do so again.");
    folder.settings.limits = {};
    stop_autoscaler(folder);
    return resize(folder, helpers, waiting);
  };
  return check_size(helpers, failures_of(folder))
      .and_then([&] { return folder.load_settings(); })
      .and_then([&] { return exclusively(folder, waiting, command); });
}

Result<> follow_load(const fs::path& dir, int helpers) {
  PoolFolder folder(dir);
  const Waiting waiting;
  return exclusively(folder, waiting, [&] {
    return folder.load_settings().and_then([&] { return check_running(folder); }).and_then([&] {
      return resize(folder, helpers, waiting);
    });
  });
}

Result<> down(const fs::path& dir, const Waiting& waiting) {
  PoolFolder folder(dir);
  const auto command = [&]() -> Result<> {
    stop_autoscaler(folder);
    const Result<> drained = folder.load_settings().and_then([&] { return drain_all(folder, waiting); });
    kill_holders(folder.helper_folders());
    stop_etcd(folder);
    stop_orphans(folder, waiting);
    if (drained) return {};
    return fail(drained.error().code,
                "{}\nThe pool is stopped. Keep the folders in {}: they may hold acknowledged blocks, which "
                "the next `tidepool up` or `tidepool down` saves.",
                drained.error().message, (folder.root() / "helpers").string());
  };
  if (!fs::exists(folder.settings_file()) && stop_orphans(folder, waiting)) return {};
  return folder.load_settings().and_then([&] {
    stop_autoscaler(folder);  // It may hold the turn for long.
    return exclusively(folder, waiting, command);
  });
}

Result<> migrate_offline(const fs::path& dir, const std::vector<fs::path>& folders,
                         const migrate::Assurances& assured, const Waiting& waiting) {
  PoolFolder folder(dir);
  const auto migrate = [&] { return migrate_pool(dir, folders, assured, waiting.progress); };
  const auto migrate_local = [&] {
    const bool was_down = running_in(folder).empty();
    Result<> done = folder.load_settings()
                        .and_then([&] { return start_etcd(folder, waiting.progress); })
                        .and_then(migrate);
    if (was_down) stop_etcd(folder);
    return done;
  };
  const bool is_local = fs::exists(folder.settings_file());
  Result<> done = is_local ? exclusively(folder, waiting, migrate_local) : migrate();
  // Until it has succeeded, a folder that was named may be no helper's.
  std::vector<fs::path> touched = done ? folders : std::vector<fs::path>();
  if (is_local) touched.push_back(folder.root());
  for (const fs::path& each : touched) {
    if (const Result<> returned = hand_back(each); done) done = returned;
  }
  return done;
}

PoolName name_of_pool(const PoolFile& pool, const fs::path& path) {
  const PoolFolder folder(fs::weakly_canonical(fs::absolute(pool_file_path(path))).parent_path());
  if (fs::exists(folder.settings_file()))
    return {derive_pool_id(pool.credentials.key, folder.root().string()), "in " + folder.root().string()};
  return {derive_pool_id(pool.credentials.key, pool.etcd_prefix),
          fmt::format("with etcd {} and prefix {}", fmt::join(pool.etcd_endpoints, ","), pool.etcd_prefix)};
}

}  // namespace tp::local
