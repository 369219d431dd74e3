#include "helper/core/launches.hpp"

#include "common/format/layout.hpp"
#include "common/store/results.hpp"
#include "helper/core/declare.hpp"

namespace tp {
namespace {

template <class T>
Result<std::optional<T>> read_if_there(Store& store, const std::string& key) {
  const Result<Buffer> bytes = store.read_all(key);
  if (!bytes && bytes.error().code == Code::kNotFound) return std::nullopt;
  if (!bytes) return fail(bytes.error());
  return unwrap<T>(FileKind::kLaunch, bytes->span()).map([](T value) { return std::optional(value); });
}

using Place = std::variant<Placing, Doubt, Rival>;

// Empty if it is damaged.
Result<std::optional<Stamp>> read_life(Store& store, const RunId& mark, uint64_t launch) {
  const Result<Buffer> life = store.read_all(layout::launch(mark, launch));
  if (!life) return fail(Code::kUnavailable, "{}", life.error().message);
  if (const auto unix_ms = unwrap<int64_t>(FileKind::kLaunch, life->span()))  // From an earlier release.
    return Stamp{.unix_ms = *unix_ms};
  const Result<Stamp> alive = unwrap<Stamp>(FileKind::kLaunch, life->span());
  return alive ? std::optional(*alive) : std::nullopt;
}

Result<Place> join(Store& store, const RunId& mark, uint64_t newest, const Site& site,
                   const Evidence& evidence) {
  constexpr uint64_t kMostRivals = 4;
  for (uint64_t launch = std::min(newest, evidence.ended_rival.value_or(newest));
       launch-- > newest - std::min(newest, kMostRivals);) {
    const Result<bool> is_seated = has_file(store, layout::launch_seat(mark, launch, site.machine));
    if (!is_seated) return fail(is_seated.error());
    if (*is_seated) continue;
    const Result<std::optional<Stamp>> alive = read_life(store, mark, launch);
    if (!alive) return fail(alive.error());
    if (*alive) return Rival{launch, **alive};
  }
  return Placing{newest, false};
}

Result<Place> decide(Store& store, const RunId& mark, const Site& site, const Evidence& evidence) {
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
  if (evidence.overlapping == newest) return join(store, mark, *newest, site, evidence);
  if (evidence.long_over == newest) return Placing{*newest + 1, true};
  return read_life(store, mark, *newest).map([&](auto alive) { return Place(Doubt{*newest, alive}); });
}

Result<Place> place_site(Store& store, const RunId& mark, const Site& site, const Evidence& evidence) {
  const std::string record = layout::launch_starter(mark, site.starter);
  const auto known = read_if_there<Placing>(store, record);
  if (!known) return fail(known.error());
  if (*known) return **known;
  Result<Place> decided = decide(store, mark, site, evidence);
  if (!decided || !std::holds_alternative<Placing>(*decided)) return decided;
  const Placing placing = std::get<Placing>(*decided);
  if (placing.is_first) {
    if (const Result<> noted = note_life(store, mark, placing.launch, site.alive); !noted)
      return fail(noted.error());
  }
  return first_of(store, layout::launch_seat(mark, placing.launch, site.machine), FileKind::kLaunch,
                  site.starter)
      .and_then([&](uint64_t seated) -> Result<Place> {
        if (seated != site.starter) return Doubt{placing.launch};
        return first_of(store, record, FileKind::kLaunch, placing);
      });
}

// True if the run is this launch's from now on. One that was opened by name is passed over.
Result<bool> reserve(Store& store, const RunId& run, const std::string& launch) {
  const Result<bool> declared = has_file(store, layout::declaration(run));
  if (!declared) return declared;
  const std::string key = layout::launch_folder(run) + "/holder";
  if (*declared)
    return read_if_there<std::string>(store, key).map([&](auto holder) { return holder == launch; });
  return first_of(store, key, FileKind::kLaunch, launch).map([&](auto holder) { return holder == launch; });
}

Result<PlacedRun> record_run(Store& store, const std::string& record, PlacedRun placed) {
  const Result<bool> created = store.create(record, {wrap(FileKind::kLaunch, placed.run)});
  if (!created) return fail(created.error());
  placed.is_new = *created;
  if (*created) return placed;
  return first_of(store, record, FileKind::kLaunch, placed.run).map([&](std::string run) {
    return PlacedRun{placed.placing, std::move(run)};
  });
}

// The run is empty for a launch whose ranks have named it.
Result<PlacedRun> name_run(Store& store, const FindRun& request, Placing placing) {
  const uint64_t number = placing.launch;
  const std::string record = fmt::format("{}/runs/{}", layout::launch_folder(request.mark), number);
  const auto known = read_if_there<std::string>(store, record);
  if (!known) return fail(known.error());
  if (*known) return PlacedRun{placing, **known};
  if (request.is_named) return record_run(store, record, {placing, ""});
  const std::string launch = fmt::format("{} {}", request.mark.run, number);
  for (uint64_t count = number + 1;; ++count) {
    const RunId run{request.mark.name, count == 1 ? request.wish : fmt::format("{}-{}", request.wish, count)};
    const Result<bool> reserved = reserve(store, run, launch);
    if (!reserved) return fail(reserved.error());
    if (*reserved) return record_run(store, record, {placing, run.run});
  }
}

}  // namespace

double ms_between(const Stamp& alive, const Stamp& present) {
  const auto between = [](auto from, auto to) { return static_cast<double>(to) - static_cast<double>(from); };
  return alive.incarnation == present.incarnation ? between(alive.ticks_ms, present.ticks_ms)
                                                  : between(alive.unix_ms, present.unix_ms);
}

bool is_long_over(const Stamp& alive, const Stamp& present, Duration age_of_machine) {
  return ms_between(alive, present) > static_cast<double>(to_ms(age_of_machine + kLaunchSpread));
}

Result<> note_life(Store& store, const RunId& mark, uint64_t launch, const Stamp& alive) {
  return store.put(layout::launch(mark, launch), {wrap(FileKind::kLaunch, alive)});
}

Result<Finding> find_run(Store& store, const FindRun& request, const Principal& who,
                         const Evidence& evidence) {
  if (const Result<std::string> owner = claim_name(store, request.mark.name, who); !owner)
    return fail(owner.error());
  const Result<Place> place =
      request.site ? place_site(store, request.mark, *request.site, evidence) : Place();
  if (!place) return fail(place.error());
  if (const Doubt* doubt = std::get_if<Doubt>(&*place)) return *doubt;
  if (const Rival* rival = std::get_if<Rival>(&*place)) return *rival;
  const Result<PlacedRun> placed = name_run(store, request, std::get<Placing>(*place));
  if (!placed) return fail(placed.error());
  if (placed->run.empty() != request.is_named) {
    return fail(Code::kInvalid,
                "only some ranks of this launch have TIDEPOOL_RUN, so they would write {} to different runs. "
                "Pass it to all of them: mpirun -x TIDEPOOL_RUN",
                request.mark.name);
  }
  return *placed;
}

std::optional<PlacedRun> recall(const LaunchNews& news, const FindRun& request,
                                std::optional<uint64_t> overlapping) {
  const std::optional<Site>& first = news.request.site;
  const std::optional<Site>& site = request.site;
  if (news.run.empty() != request.is_named || first.has_value() != site.has_value()) return std::nullopt;
  if (first && site && first->starter != site->starter &&
      (first->machine == site->machine || overlapping != news.launch))
    return std::nullopt;
  return PlacedRun{{news.launch, false}, news.run};
}

}  // namespace tp
