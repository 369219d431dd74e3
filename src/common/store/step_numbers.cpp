#include "common/store/step_numbers.hpp"

#include <charconv>

#include "common/format/layout.hpp"
#include "common/store/results.hpp"
#include "common/store/run_files.hpp"

namespace tp {

Result<> create_lasting_file(Store& store, const RunId& run, const std::string& key, const Buffer& contents) {
  RunFolder folder(store, run);
  return folder.check()
      .and_then([&] { return folder.create_agreed(key, {contents}); })
      .and_then([&](bool /*by_this_call*/) { return withdraw_if_removed(folder, key, contents); });
}

Result<> note_step_number(Store& store, const RunId& run, StepIndex step, int64_t number,
                          bool has_static_fields) {
  const Result<> marked =
      has_static_fields ? create_lasting_file(store, run, layout::static_mark(run), {}) : Result<>();
  return marked.and_then(
      [&] { return create_lasting_file(store, run, layout::step_number(run, step, number), {}); });
}

Result<bool> first_step_has_static_fields(Store& store, const Declaration& declaration) {
  if (declaration.writers == 0) return declaration.has_static_fields();
  if (Result<bool> marked = has_file(store, layout::static_mark(declaration.id)); !marked || *marked)
    return marked;
  // A copy of the store may lack its empty files.
  const Result<std::optional<Manifest>> first = read_manifest(store, declaration, 0);
  if (!first && !is_damage(first.error())) return fail(first.error());
  return first && *first && (*first)->whole->has_static_fields();
}

Result<NumberNotes> read_number_notes(Store& store, const RunId& run) {
  const std::string folder = layout::number_folder(run);
  return store.list(folder).map([&](const std::vector<StoreEntry>& files) {
    NumberNotes notes;
    std::vector<StepIndex> ambiguous;  // Only the manifest can tell which note is a stray file.
    for (const StoreEntry& file : files) {
      const std::string key = folder + '/' + file.name;
      notes.has_static_fields |= key == layout::static_mark(run);
      const size_t divide = file.name.find('_');
      const std::optional<StepIndex> step = layout::number_in(file.name.substr(0, divide));
      int64_t number = 0;
      std::from_chars(file.name.data() + (divide + 1), file.name.data() + file.name.size(), number);
      if (!step || file.is_folder || key != layout::step_number(run, *step, number)) continue;
      if (!notes.numbers.emplace(*step, number).second) ambiguous.push_back(*step);
    }
    for (const StepIndex step : ambiguous) notes.numbers.erase(step);
    return notes;
  });
}

}  // namespace tp
