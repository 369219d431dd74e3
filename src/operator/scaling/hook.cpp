#include "operator/scaling/hook.hpp"

#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "common/base/poll.hpp"
#include "common/base/spawn.hpp"
#include "common/pool/pool_file.hpp"
#include "common/protocol/failures.hpp"
#include "operator/scaling/survey.hpp"

namespace tp::scaling {
namespace {

std::vector<std::string> environment_for(const PoolStatus& pool, const SeedList& seeds) {
  const std::array<std::string, 2> starts{"TIDEPOOL_ACTIVE_HELPERS=", "TIDEPOOL_SPARE_HELPERS="};
  std::vector<std::string> variables(starts.begin(), starts.end());
  for (const HelperStatus& helper : pool.helpers) {
    if (helper.state == HelperState::kActive) variables[0] += helper.id + '\n';
  }
  for (const HelperId& spare : choose_leavers(pool, seeds, 0)) variables[1] += spare + '\n';
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    if (!text.starts_with(starts[0]) && !text.starts_with(starts[1])) variables.emplace_back(text);
  }
  return variables;
}

Result<pid_t> spawn(const std::vector<std::string>& command, const PoolStatus& pool, const SeedList& seeds) {
  return spawn_child(command, {.environment = environment_for(pool, seeds)})
      .map_error([&](std::error_code error) {
        return Error{Code::kUnavailable,
                     fmt::format("cannot start the hook {}: {}", command[0], error.message())};
      });
}

Result<> await(pid_t pid, Duration limit) {
  int status = 0;
  if (!poll_until(limit, [&] { return waitpid(pid, &status, WNOHANG) != 0; })) {
    kill(-pid, SIGKILL);
    waitpid(pid, nullptr, 0);
    return fail(Code::kTimeout, "the hook was killed after {:g} s", to_seconds(limit));
  }
  if (WIFSIGNALED(status)) return fail(Code::kUnavailable, "the hook died of signal {}", WTERMSIG(status));
  if (status != 0) return fail(Code::kUnavailable, "the hook exited with {}", WEXITSTATUS(status));
  return {};
}

}  // namespace

std::vector<HelperId> choose_leavers(const PoolStatus& pool, const SeedList& seeds, int size) {
  std::vector<const HelperStatus*> candidates;
  std::map<std::string, int> in_domain;
  for (const HelperStatus& helper : pool.helpers) {
    if (helper.state != HelperState::kActive) continue;
    ++in_domain[helper.domain];
    if (!seeds.contains(helper.id)) candidates.push_back(&helper);
  }
  std::vector<HelperId> leavers;
  for (int surplus = count_active(pool) - size; surplus > 0 && !candidates.empty(); --surplus) {
    const auto leaver = std::ranges::max_element(
        candidates, {}, [&](const HelperStatus* helper) { return in_domain[helper->domain]; });
    const std::string& domain = (*leaver)->domain;
    if (in_domain[domain] == 1 && in_domain.size() == domains_to_bear(pool.failures)) break;
    leavers.push_back((*leaver)->id);
    if (--in_domain[domain] == 0) in_domain.erase(domain);
    candidates.erase(leaver);
  }
  return leavers;
}

Result<> run_hook(const std::filesystem::path& program, const std::filesystem::path& pool_file, int size,
                  const PoolStatus& pool, Duration limit) {
  const Result<PoolFile> file = read_pool_file(pool_file);
  if (!file) return fail(file.error());
  const int active = count_active(pool);
  const SeedList seeds = identify_seeds(*file, pool);
  const std::vector<HelperId> leavers =
      size < active ? choose_leavers(pool, seeds, size) : std::vector<HelperId>();
  if (const int left = active - static_cast<int>(leavers.size()); left > size)
    spdlog::warn(
        "{} helpers stay, because the pool file names them as seeds, or the pool needs their failure domains",
        left);
  std::vector<std::string> command{program, pool_file, std::to_string(size), std::to_string(active)};
  command.insert(command.end(), leavers.begin(), leavers.end());
  return spawn(command, pool, seeds).and_then([&](pid_t pid) { return await(pid, limit); });
}

}  // namespace tp::scaling
