// The records of the stripes in stored/, and others like them.
#pragma once

#include "common/format/stripe.hpp"

namespace tp {

inline Record record_for_a_stripe(Slot slot, size_t size, bool is_part = false) {
  std::string text(size, 0);
  for (size_t i = 0; i < size; ++i) text[i] = static_cast<char>(i * (2 * slot + 7) + i / 251 + slot);
  Record record{{"jet", "7"}, {.step = 3, .slot = slot, .digest = {size, 0}}};
  if (is_part) {
    record.header.part.emplace();
  } else {
    record.header.box = {{}, {1, 1, 1000}};
    record.header.stats.nan_count = 1000;
  }
  record.header.chunks = {{static_cast<uint32_t>(size), checksum(bytes_of(text))}};
  const Buffer body(std::move(text));
  record.body = {body.slice(0, size / 3), body.slice(size / 3, size - size / 3)};
  return record;
}

inline std::vector<Record> records_of_the_stored_stripe(bool are_parts) {
  return {record_for_a_stripe(0, 100, are_parts), record_for_a_stripe(1, 37, are_parts),
          record_for_a_stripe(2, 200, are_parts)};
}

}  // namespace tp
