#include "helper/launches.hpp"

#include "format/layout.hpp"
#include "helper/declare.hpp"
#include "store/results.hpp"

namespace tp {
namespace {

template <class T>
Result<std::optional<T>> read_if_there(Store& store, const std::string& key) {
  const Result<Buffer> bytes = store.read_all(key);
  if (!bytes && bytes.error().code == Code::kNotFound) return std::nullopt;
  if (!bytes) return fail(bytes.error());
  return unwrap<T>(FileKind::kLaunch, bytes->span()).map([](T value) { return std::optional(value); });
}

Result<std::optional<Placing>> decide(Store& store, const FindRun& request, int64_t now_ms) {
  const auto& [mark, site] = request;
  const Result<std::vector<StoreEntry>> files = store.list(layout::launch_folder(mark));
  if (!files) return fail(files.error());
  std::optional<uint64_t> newest;
  for (const StoreEntry& file : *files) newest = std::max(newest, layout::number_in(file.name));
  if (!newest) return Placing{0, true};

  const auto seated = read_if_there<uint64_t>(store, layout::launch_seat(mark, *newest, site.machine));
  if (!seated) return fail(seated.error());
  if (*seated && **seated != site.starter) return Placing{*newest + 1, true};
  // Another helper is at work on the same request, which may be the launch's first.
  if (*seated) return Placing{*newest, true};

  const auto alive_ms = read_if_there<int64_t>(store, layout::launch(mark, *newest));
  if (!alive_ms) return fail(alive_ms.error());
  const auto silent_ms = static_cast<uint64_t>(std::max<int64_t>(now_ms - alive_ms->value_or(0), 0));
  if (silent_ms <= site.age_ms) return Placing{*newest, false};
  if (silent_ms - site.age_ms > static_cast<uint64_t>(to_ms(kLaunchSpread)))
    return Placing{*newest + 1, true};
  return std::nullopt;
}

}  // namespace

Result<> note_life(Store& store, const RunId& mark, uint64_t launch, int64_t now_ms) {
  return store.put(layout::launch(mark, launch), {wrap(FileKind::kLaunch, now_ms)});
}

Result<std::optional<Placing>> place_site(Store& store, const FindRun& request, const Principal& who,
                                          int64_t now_ms) {
  const auto& [mark, site] = request;
  if (const Result<std::string> owner = claim_name(store, mark.name, who); !owner) return fail(owner.error());
  const std::string record = layout::launch_starter(mark, site.starter);
  if (auto known = read_if_there<Placing>(store, record); !known || *known) return known;
  Result<std::optional<Placing>> decided = decide(store, request, now_ms);
  if (!decided || !*decided) return decided;
  const Placing placing = **decided;
  if (placing.is_first) {
    if (const Result<> noted = note_life(store, mark, placing.launch, now_ms); !noted)
      return fail(noted.error());
  }
  return first_of(store, layout::launch_seat(mark, placing.launch, site.machine), FileKind::kLaunch,
                  site.starter)
      .and_then([&](uint64_t seated) -> Result<std::optional<Placing>> {
        if (seated != request.site.starter) return std::nullopt;
        return first_of(store, record, FileKind::kLaunch, placing);
      });
}

}  // namespace tp
