// Real etcd processes on loopback, and a Kv with a copy of what it watches.
#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <list>
#include <nlohmann/json.hpp>

#include "helper/etcd/etcd_kv.hpp"
#include "helper/etcd/http.hpp"
#include "net/plain_socket.hpp"
#include "net/real_loop.hpp"

namespace tp {

// Dies with the test, however that ends.
class Process {
 public:
  Process(std::vector<std::string> words, const std::filesystem::path& log) {
    std::vector<char*> argv;
    argv.reserve(words.size() + 1);
    for (std::string& word : words) argv.push_back(word.data());
    argv.push_back(nullptr);
    pid_ = ::fork();
    if (pid_ != 0) return;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::dup2(::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600), STDERR_FILENO);
    ::execvp(argv[0], argv.data());
    ::_exit(127);
  }
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() {
    if (pid_ <= 0) return;
    signal(SIGKILL);
    wait();
  }

  void signal(int number) const { ::kill(pid_, number); }
  int wait() {
    int status = 0;
    ::waitpid(std::exchange(pid_, 0), &status, 0);
    return status;
  }

 private:
  pid_t pid_;
};

struct Follower {
  Follower(Loop& loop, const EtcdConfig& config, const std::string& prefix = "")
      : kv(open_etcd(loop, config)) {
    kv->watch(prefix, [this](const KvUpdate& update) {
      EXPECT_GE(update.revision, revision);
      if (update.reset) keys.clear();
      for (const KvChange& change : update.changes) {
        EXPECT_LE(change.modified, update.revision);
        EXPECT_TRUE(update.reset || change.modified > revision) << change.key;
        keys.erase(change.key);
        if (change.value) keys[change.key] = *change.value;
      }
      revision = update.revision;
      updates.push_back(update);
    });
  }
  [[nodiscard]] long resets() const { return std::ranges::count(updates, true, &KvUpdate::reset); }

  std::map<std::string, std::string> keys;
  Revision revision = 0;
  std::vector<KvUpdate> updates;
  std::unique_ptr<Kv> kv;
};

class EtcdTest : public RealLoopTest {
 protected:
  void start_cluster(size_t size, const std::string& scheme = "http") {
    const auto free_url = [&](const std::string& kind) {
      return fmt::format("{}://127.0.0.1:{}", kind, reserved_.emplace_back().reserve());
    };
    for (size_t i = 0; i < size; ++i) {
      config.endpoints.push_back(free_url(scheme));
      peers_.push_back(free_url("http"));
      cluster_.push_back(fmt::format("m{}={}", i, peers_.back()));
    }

    members.resize(size);
    for (size_t i = 0; i < size; ++i) start_member(i);
    for (size_t i = 0; i < size; ++i) ASSERT_TRUE(run_until([&] { return status(i).contains("leader"); }));
  }

  void start_member(size_t i) {
    const std::string name = fmt::format("m{}", i);
    std::vector<std::string> words{"etcd",
                                   "--name=" + name,
                                   "--data-dir=" + (scratch.path / name).string(),
                                   "--listen-client-urls=" + config.endpoints[i],
                                   "--advertise-client-urls=" + config.endpoints[i],
                                   "--listen-peer-urls=" + peers_[i],
                                   "--initial-advertise-peer-urls=" + peers_[i],
                                   fmt::format("--initial-cluster={}", fmt::join(cluster_, ","))};
    words.insert(words.end(), flags.begin(), flags.end());
    members[i] = std::make_unique<Process>(words, scratch.path / (name + ".log"));
  }

  // An empty object if the member does not answer.
  nlohmann::json post(size_t member, const std::string& path, const std::string& body) {
    const etcd::HttpReply reply =
        etcd::Http(*loop, config).perform({config.endpoints[member] + path, body, 5s});
    return reply.status == 200 ? nlohmann::json::parse(reply.body) : nlohmann::json::object();
  }
  nlohmann::json status(size_t member) { return post(member, "/v3/maintenance/status", "{}"); }

  size_t leader() {
    for (size_t i = 0;; i = (i + 1) % members.size()) {
      const nlohmann::json state = status(i);
      if (state.contains("leader") && state["leader"] == state["header"]["member_id"]) return i;
    }
  }

  Result<KvOutcome> transact(Kv& kv, const KvTransaction& transaction) {
    return await<Result<KvOutcome>>([&](auto done) { kv.transact(transaction, done); });
  }

  // Tries until it is done, and returns the revision.
  Revision put(Kv& kv, const std::string& key, const std::string& value) {
    Result<KvOutcome> outcome;
    EXPECT_TRUE(run_until([&] { return (outcome = transact(kv, {.puts = {{key, value}}})).has_value(); }));
    return outcome.value().revision;
  }

  ScratchFolder scratch;
  EtcdConfig config;
  std::vector<std::string> flags;
  std::vector<std::unique_ptr<Process>> members;

 private:
  std::list<PlainSocket> reserved_;  // Or another test's etcd could take a member's port, and answer for it.
  std::vector<std::string> peers_;
  std::vector<std::string> cluster_;
};

}  // namespace tp
