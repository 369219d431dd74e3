// The reader's hot path: from a field's stored chunks to the caller's array.
#pragma once

#include "common/format/manifest.hpp"
#include "common/store/store.hpp"
#include "results/reader/selection.hpp"

namespace tp {

// What a cell that no block covers reads as: the fill value, or NaN. Integers with neither read as 0.
double hole_value(const FieldSpec& field);

// kInvalid unless the cells suit the field, and take just so many bytes.
Result<> check_selection(const FieldSpec& field, const Selection& cells, size_t size_bytes);

struct StoredField {
  const FieldSpec& spec;
  std::span<const StoredBlock> blocks;
  std::function<std::string(uint32_t)> key_of;  // Names the file that has a StoredBlock::file.
};

// As Step::read(), but kNotFound if a file is absent.
Result<> read_cells(Store& store, const StoredField& field, const Selection& cells,
                    std::span<std::byte> values, unsigned threads);

}  // namespace tp
