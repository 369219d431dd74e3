#include "operator/dashboard/volume.hpp"

#include "common/store/results.hpp"
#include "results/reader/figures.hpp"

namespace tp::dashboard {

Result<Volume> count_next_step(Volume volume, Store& store, const Declaration& declaration) {
  const Result<std::optional<Manifest>> manifest = read_manifest(store, declaration, volume.next_step++);
  if (!manifest) return fail(manifest.error());
  volume.held_up = false;
  if (!*manifest) return volume;
  if (const std::optional<WholeStep>& whole = (*manifest)->whole) {
    for (const WholeField& field : whole->fields) {
      volume.blocks += field.boxes;
      volume.raw_bytes += field.cells * size_of(whole->forms[field.form].dtype);
      volume.encoded_bytes += field.stored_bytes;
    }
  }
  for (const FieldResult& field : (*manifest)->fields) {
    volume.blocks += field.blocks.size();
    volume.raw_bytes += raw_bytes(field, declaration.fields[field.field].dtype);
    volume.encoded_bytes += stored_bytes(field);
  }
  return volume;
}

}  // namespace tp::dashboard
