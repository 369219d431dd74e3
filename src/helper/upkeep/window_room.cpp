#include "helper/upkeep/window_room.hpp"

#include "common/format/layout.hpp"
#include "common/store/ballast.hpp"
#include "common/store/results.hpp"
#include "helper/ledger/left_runs.hpp"

namespace tp::upkeep {
namespace {

Result<bool> has_stored_ahead(Store& store, const RunId& run) {
  return count_published(store, run).and_then([&](StepIndex next) {
    return store.list(layout::steps_folder(run)).map([&](const std::vector<StoreEntry>& steps) {
      return std::ranges::any_of(steps,
                                 [&](const StoreEntry& step) { return layout::number_in(step.name) > next; });
    });
  });
}

}  // namespace

Result<bool> drop_unowed_ballast(Store& store) {
  if (Result<bool> has = has_step_ballast(store); has != true) return has;
  const Result<Notes> notes = list_notes(store, {});
  if (!notes) return fail(notes.error());
  for (const std::string& note : notes->present) {
    const Result<bool> is_owed = read_note(store, note, false).and_then([&](const RunId& run) {
      return has_stored_ahead(store, run);
    });
    if (!is_owed && is_owed.error().code != Code::kNotFound) return fail(is_owed.error());
    if (is_owed == true) return false;
  }
  return drop_step_ballast(store).map([] { return true; });
}

}  // namespace tp::upkeep
