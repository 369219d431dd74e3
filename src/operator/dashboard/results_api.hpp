// What the page reads from the store. These calls block, and are thread-safe.
#pragma once

#include <map>

#include "results/reader/reader.hpp"

namespace tp::dashboard {

using Query = std::multimap<std::string, std::string>;

// As text, since JavaScript would round it. A query that has a `uid` is never answered from a namesake.
std::string uid_text(const RunId& run);

// name, run: the declaration, how many steps are published, and the first and last position of each
// stretch of them that is not deleted.
Result<std::string> run_json(const Reader& reader, const Query& query);
// name, run, index: a step's statistics and analyses.
Result<std::string> step_json(const Reader& reader, const Query& query);
// name, run, index, field, file: one of a step's PNG attachments.
Result<std::string> picture_png(const Reader& reader, const Query& query);

}  // namespace tp::dashboard
