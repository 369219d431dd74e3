// Ends with an open pool in ways that leave calls or threads behind. Arguments: the pool file, the
// simulation's name, the way, and the microseconds until a signal whose handler calls exit(0). It prints a
// dot for each put.
#include <pthread.h>
#include <unistd.h>

#include <csignal>
#include <latch>
#include <thread>
#include <tidepool/tidepool.hpp>

namespace {

std::optional<tidepool::Pool> pool;
std::optional<tidepool::Simulation> sim;

void put(int64_t step) {
  static std::array<float, 1 << 18> values;
  sim->put(step, "u", 0, {0}, tidepool::Array(values.data(), {1 << 18}));
  if (write(STDOUT_FILENO, ".", 1) != 1) std::abort();
}

void put_late() {
  usleep(5'500'000);
  put(0);
}

[[noreturn]] void exit_on_many_threads() {
  constexpr int kThreads = 8;
  static std::latch together(kThreads);
  const auto end = [] {
    together.arrive_and_wait();
    std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  };
  for (int i = 1; i < kThreads; ++i) std::thread(end).detach();
  end();
  std::abort();
}

void exit_in(int microseconds) {
  (void)std::signal(SIGALRM,
                    [](int) { std::exit(0); });  // NOLINT(bugprone-signal-handler,concurrency-mt-unsafe)
  ualarm(microseconds, 0);
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string way = argv[3];
  const bool is_healthy = way == "waiting" || way == "copying";
  if (way == "slow-handler") (void)std::atexit(put_late);
  pool.emplace(argv[1], tidepool::Options{.buffer_bytes = size_t{way == "waiting" ? 1U : 256U} << 20,
                                          .exit_timeout = is_healthy ? 25. : 5.});
  sim = pool->open({.name = argv[2], .fields = {{.name = "u", .shape = {1 << 18}, .abs_error = 0.1}}});
  if (way == "slow-handler") return 0;
  if (way == "pthread_exit") {
    std::thread([main = pthread_self()] {
      pthread_join(main, nullptr);
      usleep(500'000);
      put(0);
    }).detach();
    pthread_exit(nullptr);
  }
  if (!is_healthy) {
    if (write(STDOUT_FILENO, "\n", 1) != 1 || std::getchar() == EOF) return 1;  // The pool stops meanwhile.
    put(0);
    if (way == "threads") exit_on_many_threads();
    if (way == "plain") return 0;
    exit_in(std::stoi(argv[4]));
    if (way == "exiting") return 0;
    sim.reset();
    pool.reset();
    return 1;
  }
  exit_in(std::stoi(argv[4]));
  for (int64_t step = 0;; ++step) put(step);
}
