#include "common/store/exclusive.hpp"

#include <future>
#include <latch>

#include "common/store/keys.hpp"

namespace tp {
namespace {

// The creates run at once, since some servers test the condition and write in two separate steps. With
// several gateways they go to different ones. Each writer's file holds its number.
Result<> race_two_creates(Store& store, const std::string& key) {
  std::latch start(1);
  const auto create = [&](const char* number) { return store.create(key, {Buffer(std::string(number))}); };
  auto racer = std::async(kOnAThreadIfAny, [&] {
    start.count_down();
    return create("2");
  });
  if (racer.wait_for(std::chrono::seconds(0)) != std::future_status::deferred) start.wait();
  const Result<bool> first = create("1");
  const Result<bool> second = racer.get();
  if (!first) return fail(first.error());
  if (!second) return fail(second.error());
  const auto kept = store.read_all(key);
  if (!kept && kept.error().code != Code::kNotFound) return fail(kept.error());
  // Both may seem to lose, if the winner's reply was lost and it tried again.
  if (kept && !(*first && kept->text() != "1") && !(*second && kept->text() != "2")) return {};
  return fail(
      Code::kInvalid,
      "the store does not create files exclusively, so a result could be published twice: an S3 server "
      "must honour If-None-Match, as some do not in a versioned bucket, and all its endpoints must serve the "
      "same bucket");
}

}  // namespace

Result<> check_exclusive_create(Store& store, int races) {
  Store& catalog = *store.parts().front();
  for (int race = 0; race < races; ++race) {
    const std::string key = ".probe-" + random_name();
    auto raced = race_two_creates(catalog, key);
    auto removed = catalog.remove(key);
    if (!raced) return raced;
    if (!removed) return removed;
  }
  return {};
}

}  // namespace tp
