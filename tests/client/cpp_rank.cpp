// Checks of the C and C++ interfaces against the pool that the first argument names.
#include <gmock/gmock.h>

#include <cfenv>
#include <cmath>
#include <csignal>
#include <thread>
#include <tidepool/tidepool.hpp>
#ifdef __SSE__
#include <xmmintrin.h>
#endif

namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using tidepool::Array;

const char* pool_file = nullptr;

tidepool::Simulation open(const std::string& name) {
  return tidepool::Pool(pool_file).open(
      {.name = name,
       .fields = {{.name = "u", .shape = {2, 3}, .lossless = true, .fill_value = 5, .units = "m"}}});
}

// First, so that it sees what the first use of the library does.
TEST(C, SignalsAreLeftAlone) {
  const auto handlers = [] {
    std::vector<sighandler_t> found;
    for (int number = 1; number < SIGRTMIN; ++number) {
      struct sigaction action {};
      sigaction(number, nullptr, &action);
      found.push_back(action.sa_handler);
    }
    return found;
  };
  const auto before = handlers();
  const tidepool::Simulation sim = open("cpp");
  EXPECT_EQ(handlers(), before);
}

TEST(Cpp, EveryLayoutIsTheSameBlock) {
  const tidepool::Simulation sim = open("cpp");
  const std::array<float, 6> rows{0, 1, 2, 3, 4, 5};
  const std::array<float, 6> columns{0, 3, 1, 4, 2, 5};
  const std::array<float, 6> reversed{5, 4, 3, 2, 1, 0};
  const std::array<float, 20> ghosted{9, 9, 9, 9, 9, 9, 0, 1, 2, 9, 9, 3, 4, 5, 9, 9, 9, 9, 9, 9};
  for (const auto& array :
       {Array(rows.data(), {2, 3}), Array<float>::fortran_order(columns.data(), {2, 3}),
        Array(&reversed.back(), {2, 3}, {-3, -1}), Array(ghosted.data(), {4, 5}).interior(1)}) {
    while (sim.send(0, "u", 0, {0, 0}, array, {.cycle = 7, .time = 0.5}) != tidepool::Outcome::kSaved) {
    }
  }
  sim.put(0, "u", 0, {0, 0}, Array(columns.data(), {2, 3}));
  EXPECT_THAT([&] { sim.flush(); }, ThrowsMessage<tidepool::Error>(HasSubstr("step 0, field 'u', block 0")));
}

TEST(Cpp, BadBlocksThrow) {
  const tidepool::Simulation sim = open("cpp");
  const auto refused = [&](tidepool::Axes start, auto array, const char* cause) {
    EXPECT_THAT([&] { sim.put(1, "u", 0, start, array); }, ThrowsMessage<tidepool::Error>(HasSubstr(cause)));
  };
  const std::array<float, 6> floats{};
  const std::array<double, 6> doubles{};
  refused({0, 0}, Array(doubles.data(), {2, 3}), "float64");
  refused({0}, Array(floats.data(), {6}), "has 2 dimensions");
  refused({0, 0, 0}, Array(floats.data(), {2, 3}), "start");
  refused({0, 0}, Array<float>(nullptr, {2, 3}), "no values");
}

TEST(Cpp, DeclaresEveryOption) {
  const tidepool::Field field{.name = "u",
                              .shape = {2, 3, 4},
                              .dtype = TIDEPOOL_FLOAT64,
                              .blocks = 5,
                              .rel_error = 0.25,
                              .codec = TIDEPOOL_CODEC_SMALL,
                              .every = 6,
                              .fill_value = -7,
                              .holes = true,
                              .units = "m/s",
                              .origin = {3, 2, 1},
                              .spacing = {6, 5, 4},
                              .features_above = 8,
                              .pictures = true,
                              .plugins = {"one", "two"}};
  EXPECT_EQ(tidepool::Pool(pool_file).open({"options", "cpp", -9, 10, {field}}).run(), "cpp");
}

TEST(Cpp, ASolversFloatModeChangesNothing) {
  std::jthread([] {
#ifdef __SSE__
    constexpr unsigned kFlushDenormals = 0x8040;
    _mm_setcsr(_mm_getcsr() | kFlushDenormals);
#endif
    feenableexcept(FE_INVALID | FE_OVERFLOW | FE_DIVBYZERO);
    const tidepool::Pool pool(pool_file, {.encode = TIDEPOOL_ENCODE_RANK});
    const tidepool::Simulation sim = pool.open({.name = "mode",
                                                .fields = {{.name = "u",
                                                            .shape = {4},
                                                            .dtype = TIDEPOOL_FLOAT64,
                                                            .lossless = true,
                                                            .fill_value = 1e-310}}});
    const std::array<double, 4> values{1e-310, 2e-310, 0x1p64, NAN};
    sim.put(0, "u", 0, {0}, Array(values.data(), {4}), {.time = 3e-310});
    pool.close();
    EXPECT_EQ(fegetexcept(), FE_INVALID | FE_OVERFLOW | FE_DIVBYZERO);
  }).join();
}

TEST(Cpp, StridesThatAreAllZeroAreRefused) {
  const float value = 7;
  EXPECT_THAT([&] { Array(&value, {2, 3}, {0, 0}); }, ThrowsMessage<tidepool::Error>(HasSubstr("all 0")));
  EXPECT_NO_THROW(Array(&value, {1, 1}, {0, 0}));
  EXPECT_NO_THROW(Array(&value, {2, 1}, {0, 1}));
}

TEST(Cpp, CloseRacesWithThreadsThatPutAndSend) {
  const tidepool::Pool pool(pool_file, {.buffer_bytes = 3 << 12});
  const tidepool::Simulation sim =
      pool.open({.name = "race", .fields = {{.name = "u", .shape = {2, 3}, .lossless = true}}});
  const std::array<float, 6> values{};
  const auto array = Array<float>::fortran_order(values.data(), {2, 3});
  std::atomic<int> steps = 0;
  const auto write = [&](bool put) {
    for (;; steps.notify_all())
      put ? sim.put(steps++, "u", 0, {0, 0}, array) : (void)sim.send(steps++, "u", 0, {0, 0}, array);
  };
  std::vector<std::jthread> threads;
  for (const bool put : {true, true, false, false}) {
    threads.emplace_back(
        [&, put] { EXPECT_THAT([&] { write(put); }, ThrowsMessage<tidepool::Error>(HasSubstr("closed"))); });
  }
  for (int seen = 0; seen < 100; seen = steps) steps.wait(seen);
  try {
    pool.close(0);
  } catch (const tidepool::Error& error) {
    EXPECT_THAT(error.what(), HasSubstr("not known to be saved"));
  }
}

TEST(CDeathTest, ExitNamesThePutsThatFailed) {
  const auto exit_after_a_conflict = [] {
    const tidepool::Simulation sim = open("exit");
    for (const float value : {1.0F, 2.0F}) sim.put(0, "u", 0, {0, 0}, Array(&value, {1, 1}), {}, 60);
    std::exit(0);
  };
  EXPECT_EXIT(exit_after_a_conflict(), testing::ExitedWithCode(120),
              "tidepool: 1 put.*step 0, field 'u', block 0");
}

TEST(C, NullArgumentsAreErrors) {
  tidepool_pool* pool = nullptr;
  tidepool_sim* sim = nullptr;
  EXPECT_EQ(tidepool_connect(nullptr, nullptr, &pool), TIDEPOOL_INVALID);
  EXPECT_EQ(tidepool_put(nullptr, nullptr), TIDEPOOL_INVALID);
  EXPECT_EQ(tidepool_flush(nullptr, 0), TIDEPOOL_INVALID);
  ASSERT_EQ(tidepool_connect(pool_file, nullptr, &pool), TIDEPOOL_OK);
  EXPECT_EQ(tidepool_open(pool, nullptr, &sim), TIDEPOOL_INVALID);
  tidepool_free(pool);
  tidepool_free(nullptr);
}

TEST(C, ALongerStructIsAcceptedUnlessItUsesANewMember) {
  struct {
    tidepool_options known;
    int64_t added;
  } options{};
  tidepool_pool* pool = nullptr;
  EXPECT_EQ(tidepool_connect(pool_file, &options.known, &pool), TIDEPOOL_INVALID);
  EXPECT_THAT(tidepool_last_error(), HasSubstr("sizeof(tidepool_options)"));
  options.known.struct_size = sizeof options;
  EXPECT_EQ(tidepool_connect(pool_file, &options.known, &pool), TIDEPOOL_OK);
  tidepool_free(pool);
  options.added = 1;
  EXPECT_EQ(tidepool_connect(pool_file, &options.known, &pool), TIDEPOOL_INVALID);
}

}  // namespace

int main(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  pool_file = argv[1];
  return RUN_ALL_TESTS();
}
