// Reads serialized statistics without building MessagePack's tree of objects. Helpers read those of every
// small array three times: see journal/cost-of-a-small-array.md.
#pragma once

#include "common/codec/stats.hpp"

namespace tp {

// Undoes serialize(), and reuses the memory of `stats`. Safe on any bytes: false unless they have just the
// members that Stats has. So a new member needs a new version of parts.
[[nodiscard]] bool unpack_stats(std::string_view bytes, Stats& stats);

}  // namespace tp
