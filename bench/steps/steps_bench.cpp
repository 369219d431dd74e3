// Usage: steps_bench POOL MODE RANK RANKS COUNT. It writes a step for each line of its input.
//   blocks  COUNT planes of 256 KiB, as declared blocks of 8 MiB
//   calls   the same planes as one writer's whole step, in calls of 200 MB
//   fields  COUNT writers, each with 500 fields of 4 KiB
// It then prints the seconds until the step was saved, the CPU seconds of this thread, and the bytes by which
// its memory has grown.
#include <sys/resource.h>

#include <cmath>
#include <functional>
#include <iostream>
#include <tidepool/tidepool.hpp>

namespace {

constexpr int64_t kSide = 256;
constexpr int64_t kPlanesInABlock = 32;
constexpr int64_t kPlanesInACall = 763;
constexpr int64_t kFields = 500;
constexpr int64_t kSmallSide = 16;
constexpr int64_t kSmallPlanes = 4;
constexpr double kError = 1e-3;

struct Share {
  int64_t rank, ranks, count;
};
using WriteStep = std::function<void(int64_t)>;

double seconds_on(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

int64_t peak_bytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss * 1024;
}

std::vector<float> waves(int64_t planes, int64_t side) {
  std::vector<float> values;
  values.reserve(planes * side * side);
  for (int z = 0; z < planes; ++z) {
    for (int y = 0; y < side; ++y) {
      for (int x = 0; x < side; ++x) values.push_back(std::sin(0.11 * z + 0.07 * y + 0.05 * x));
    }
  }
  return values;
}

WriteStep planes(const tidepool::Pool& pool, const std::string& mode, Share share) {
  const bool is_declared = mode == "blocks";
  const int64_t each = is_declared ? kPlanesInABlock : kPlanesInACall;
  const int64_t calls = (share.count + each - 1) / each;
  const tidepool::Field field{.name = "v0",
                              .shape = {share.ranks * share.count, kSide, kSide},
                              .blocks = is_declared ? share.ranks * calls : 1,
                              .abs_error = kError};
  const auto sim = is_declared
                       ? pool.open({.name = mode, .run = "0", .fields = {field}})
                       : pool.open({.name = mode, .run = "0", .writer = share.rank, .writers = share.ranks});
  return [=, values = waves(share.count, kSide)](int64_t number) {
    auto step = is_declared ? std::nullopt : std::optional(sim.step(number));
    for (int64_t call = 0; call < calls; ++call) {
      const int64_t first = call * each;
      const tidepool::Array data(&values[first * kSide * kSide],
                                 {std::min(each, share.count - first), kSide, kSide});
      const tidepool::Axes start{share.rank * share.count + first, 0, 0};
      step ? step->put(field, start, data)
           : sim.put(number, field.name, share.rank * calls + call, start, data);
    }
    if (step) step->submit();
    sim.flush();
  };
}

WriteStep small_fields(const tidepool::Pool& pool, Share share) {
  const int64_t writers = share.ranks * share.count;
  std::vector<tidepool::Simulation> sims;
  for (int64_t writer = share.rank; writer < writers; writer += share.ranks)
    sims.push_back(pool.open({.name = "fields", .run = "0", .writer = writer, .writers = writers}));
  std::vector<tidepool::Field> fields(
      kFields, {.name = "v", .shape = {writers * kSmallPlanes, kSmallSide, kSmallSide}, .abs_error = kError});
  for (int field = 0; field < kFields; ++field) fields[field].name += std::to_string(field);
  return [=, values = waves(kFields * kSmallPlanes, kSmallSide)](int64_t number) {
    for (int64_t own = 0; own < share.count; ++own) {
      const auto step = sims[own].step(number);
      for (int field = 0; field < kFields; ++field) {
        const float* const first = &values[field * kSmallPlanes * kSmallSide * kSmallSide];
        step.put(fields[field], {(share.rank + own * share.ranks) * kSmallPlanes, 0, 0},
                 tidepool::Array(first, {kSmallPlanes, kSmallSide, kSmallSide}));
      }
      step.submit();
    }
    for (const auto& sim : sims) sim.flush();
  };
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 6) return 2;
  const tidepool::Pool pool(argv[1]);
  const std::string mode = argv[2];
  const Share share{std::stoi(argv[3]), std::stoi(argv[4]), std::stoi(argv[5])};
  const WriteStep write = mode == "fields" ? small_fields(pool, share) : planes(pool, mode, share);
  const int64_t before = peak_bytes();
  std::cout << "ready" << std::endl;
  for (int64_t number = 0; std::cin >> number;) {
    const double began = seconds_on(CLOCK_MONOTONIC);
    const double used = seconds_on(CLOCK_THREAD_CPUTIME_ID);
    write(number);
    std::cout << seconds_on(CLOCK_MONOTONIC) - began << ' ' << seconds_on(CLOCK_THREAD_CPUTIME_ID) - used
              << ' ' << peak_bytes() - before << std::endl;
  }
  pool.close();
}
