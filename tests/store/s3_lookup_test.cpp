// The S3 store when the name server does not answer.
#include <dlfcn.h>
#include <netdb.h>

#include <semaphore>

#include "common/store/s3_store.hpp"
#include "store/fixtures.hpp"

namespace {

constexpr std::string_view kStuckHost = "stuck.invalid";
std::counting_semaphore<> answers{0};

}  // namespace

// Takes the C library's place in this program, so that name is never sent anywhere.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int getaddrinfo(const char* host, const char* service,
                                                          const addrinfo* hints, addrinfo** found) {
  if (host == nullptr || host != kStuckHost) {
    return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints,
                                                                                     found);
  }
  (void)answers.try_acquire_for(std::chrono::seconds(20));
  return EAI_AGAIN;
}

namespace tp {
namespace {

using namespace std::chrono_literals;

TEST(S3Faults, AStuckNameLookupDoesNotOutlastTheTimeout) {
  ASSERT_EQ(dlsym(RTLD_DEFAULT, "getaddrinfo"), reinterpret_cast<void*>(&getaddrinfo));
  ::setenv("no_proxy", "*", 1);
  const auto store = make_s3_store(
      {.bucket = "bucket", .endpoints = {fmt::format("http://{}", kStuckHost)}, .silence_limit = 100ms});
  const auto began = std::chrono::steady_clock::now();
  EXPECT_TRUE(fails_with(store->read_all("key"), Code::kTimeout, "in time"));
  EXPECT_LT(std::chrono::steady_clock::now() - began, 20s);
  answers.release(5);
}

}  // namespace
}  // namespace tp
