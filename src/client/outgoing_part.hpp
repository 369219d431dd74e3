#pragma once

#include "client/block.hpp"

namespace tp {

// A part or ending from format/part_builder.hpp, whose header has its step's index. It has no `values`.
inline OutgoingBlock outgoing_part(const Record& part) {
  const RecordHeader& header = part.header;
  return {.step = header.step,
          .slot = header.slot,
          .label = header.label,
          .digest = header.digest,
          .record = encode_record(part)};
}

}  // namespace tp
