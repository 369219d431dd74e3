#include "results/reader/decisions.hpp"

#include <set>

#include "common/format/layout.hpp"
#include "common/store/keys.hpp"
#include "common/store/step_numbers.hpp"
#include "common/store/upkeep_files.hpp"
#include "results/reader/summary_files.hpp"

namespace tp {
namespace {

constexpr const char* kDecisions = ".upkeep/decisions";

std::string verdict_key(const std::string& key) { return key + ".verdict"; }

// Whether the deed is to be done, if `proposal` is the first.
Result<bool> propose_verdict(Store& store, const std::string& key, bool proposal) {
  return first_of(store, verdict_key(key), FileKind::kVerdict, proposal)
      .and_then([&](bool verdict) { return verdict ? has_file(store, key) : false; })
      .or_else([](const Error& error) -> Result<bool> {
        return error.code == Code::kNotFound ? Result<bool>(false) : fail(error);  // Another has settled it.
      });
}

// In this order, so that a verdict that comes later finds no deed.
Result<> forget_deed(Store& store, const std::string& key) {
  return store.remove(key).and_then([&] { return store.sync(kDecisions); }).and_then([&] {
    return store.remove(verdict_key(key));
  });
}

// It does nothing to a run that has left the store.
Result<std::optional<Removed>> carry_out(Store& store, const Deed& deed) {
  const Result<RunInfo> info = read_run_info(store, deed.run);
  if (info ? info->declaration.id != deed.run : info.error().code == Code::kNotFound) return std::nullopt;
  if (!info) return fail(info.error());
  const Run run = borrow_run(store, *info);
  if (deed.kind == Deed::kExpireSteps) return remove_published(run, {&deed.steps, 1}, true);
  if (deed.kind == Deed::kExpireRun) return remove_run(run);
  if (deed.kind == Deed::kExpireSummaries) {
    return forget_summaries(run.store(), run.id(), deed.steps.to, Rewriting::kIfHalfIsFreed)
        .map([](uint64_t bytes) { return Removed{.bytes = bytes}; });
  }
  const Result<Buffer> manifest =
      run.store().read_all(layout::step_file(run.id(), deed.steps.from, deed.manifest));
  if (!manifest && manifest.error().code == Code::kNotFound) return std::nullopt;  // A rival's has won.
  if (!manifest) return fail(manifest.error());
  if (!unwrap_bytes(FileKind::kManifest, manifest->span())) return std::nullopt;
  return create_lasting_file(store, run.id(), layout::manifest(run.id(), deed.steps.from), *manifest).map([] {
    return Removed();
  });
}

Result<std::vector<Deed>> settle_deeds(Store& store, const std::string& prefix,
                                       const std::function<bool(const Deed&)>& concerns) {
  const Result<std::vector<StoreEntry>> entries = store.list(kDecisions);
  if (!entries) return fail(entries.error());
  std::set<std::string> keys;
  for (const StoreEntry& entry : *entries) {
    if (entry.is_file_ending("") && entry.name.starts_with(prefix))
      keys.insert(fmt::format("{}/{}", kDecisions, split(entry.name, '.').front()));
  }
  std::vector<Deed> done;
  for (const std::string& key : keys) {
    const Result<Deed> deed =
        store.read_all(key).and_then([](const Buffer& bytes) { return decode_deed(bytes.span()); });
    if (!deed && !is_damage(deed.error())) return fail(deed.error());
    if (deed && !concerns(*deed)) continue;
    const Result<bool> is_decided = deed ? propose_verdict(store, key, false) : false;
    if (!is_decided && !is_damage(is_decided.error())) return fail(is_decided.error());
    if (is_decided == true) {
      if (const auto carried = carry_out(store, *deed); !carried) return fail(carried.error());
      done.push_back(*deed);
    }
    if (const Result<> forgotten = forget_deed(store, key); !forgotten) return fail(forgotten.error());
  }
  return done;
}

}  // namespace

Result<Deed> decode_deed(ByteSpan bytes) {
  Result<Deed> deed = unwrap<Deed>(FileKind::kDeed, bytes);
  if (!deed) return deed;
  const bool is_sound = deed->kind <= Deed::kExpireSummaries &&
                        (deed->kind != Deed::kAddWindow || layout::is_file_name(deed->manifest)) &&
                        deed->steps.from <= deed->steps.to && deed->steps.to <= kMaxSteps;
  return is_sound ? deed : fail(Code::kCorrupt, "it is no deed that this Tidepool knows");
}

Result<std::optional<Removed>> do_if(Store& store, const Deed& deed,
                                     const std::function<Result<bool>()>& has_grounds) {
  if (const auto earlier = settle_deeds_of_run(store, deed.run); !earlier) return fail(earlier.error());
  const std::string key = fmt::format("{}/{}-{}", kDecisions, note_name(deed.run), random_name());
  const auto decide = [&] {
    return store.put(key, {wrap(FileKind::kDeed, deed)}).and_then(has_grounds).and_then([&](bool has) {
      return has ? propose_verdict(store, key, true) : false;
    });
  };
  Result<bool> is_decided = decide();
  // A store without room for these needs the deletion most. So steps go one by one until there is room.
  uint64_t early = 0;
  for (StepRange step{deed.steps.from, deed.steps.from + 1};
       !is_decided && is_decided.error().code == Code::kNoSpace && deed.kind != Deed::kAddWindow;
       step = {step.to, step.to + 1}) {
    is_decided = has_grounds();
    if (is_decided != true || step.to >= deed.steps.to) break;
    const Result<std::optional<Removed>> one = carry_out(store, {deed.kind, deed.run, deed.owner, step});
    if (!one || !*one) return one;
    early += (*one)->steps;
    is_decided = decide();
  }
  if (!is_decided) return fail(is_decided.error());
  Result<std::optional<Removed>> removed = *is_decided ? carry_out(store, deed) : std::nullopt;
  if (!removed) return removed;
  if (*removed) (*removed)->steps += early;
  return forget_deed(store, key).and_then([&] { return removed; });
}

Result<std::vector<Deed>> settle_deeds_of_run(Store& store, const RunId& run) {
  return settle_deeds(store, note_name(run), [&](const Deed& deed) { return deed.run == run; });
}

Result<std::vector<Deed>> settle_deeds_of_user(Store& store, const std::string& user) {
  return settle_deeds(store, "",
                      [&](const Deed& deed) { return deed.owner == user && deed.kind != Deed::kAddWindow; });
}

}  // namespace tp
