#include "scaling/hook.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "pool/pool_file.hpp"
#include "scaling/survey.hpp"

namespace tp::scaling {
namespace {

Result<pid_t> spawn(std::vector<std::string> command) {
  std::vector<char*> words;
  words.reserve(command.size() + 1);
  for (std::string& word : command) words.push_back(word.data());
  words.push_back(nullptr);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, words[0], &files, &attributes, words.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  posix_spawnattr_destroy(&attributes);
  if (error == 0) return pid;
  return fail(Code::kUnavailable, "cannot start the hook {}: {}", command[0],
              std::generic_category().message(error));
}

Result<> await(pid_t pid, Duration limit) {
  const Instant deadline = Instant::clock::now() + limit;
  int status = 0;
  while (waitpid(pid, &status, WNOHANG) == 0) {
    if (Instant::clock::now() >= deadline) {
      kill(-pid, SIGKILL);
      waitpid(pid, nullptr, 0);
      return fail(Code::kTimeout, "the hook was killed after {:g} s", to_seconds(limit));
    }
    std::this_thread::sleep_for(20ms);
  }
  if (WIFSIGNALED(status)) return fail(Code::kUnavailable, "the hook died of signal {}", WTERMSIG(status));
  if (status != 0) return fail(Code::kUnavailable, "the hook exited with {}", WEXITSTATUS(status));
  return {};
}

}  // namespace

std::vector<HelperId> choose_leavers(const PoolStatus& pool, const std::vector<Address>& seeds, int size) {
  std::vector<const HelperStatus*> candidates;
  std::map<std::string, int> in_domain;
  for (const HelperStatus& helper : pool.helpers) {
    if (helper.state != HelperState::kActive) continue;
    ++in_domain[helper.domain];
    if (std::ranges::find(seeds, helper.address) == seeds.end()) candidates.push_back(&helper);
  }
  std::vector<HelperId> leavers;
  for (int surplus = count_active(pool) - size; surplus > 0 && !candidates.empty(); --surplus) {
    const auto leaver = std::ranges::max_element(
        candidates, {}, [&](const HelperStatus* helper) { return in_domain[helper->domain]; });
    leavers.push_back((*leaver)->id);
    --in_domain[(*leaver)->domain];
    candidates.erase(leaver);
  }
  return leavers;
}

Result<> run_hook(const std::filesystem::path& program, const std::filesystem::path& pool_file, int size,
                  const PoolStatus& pool, Duration limit) {
  const Result<PoolFile> file = read_pool_file(pool_file);
  if (!file) return fail(file.error());
  const int active = count_active(pool);
  const std::vector<HelperId> leavers = choose_leavers(pool, file->seeds, size);
  if (const int left = active - static_cast<int>(leavers.size()); left > size)
    spdlog::warn("{} helpers stay, because the pool file names them as seeds", left);
  std::vector<std::string> command{program, pool_file, std::to_string(size), std::to_string(active)};
  command.insert(command.end(), leavers.begin(), leavers.end());
  return spawn(std::move(command)).and_then([&](pid_t pid) { return await(pid, limit); });
}

}  // namespace tp::scaling
