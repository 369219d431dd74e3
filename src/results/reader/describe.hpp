// Results as JSON, for `tidepool show`, the C interface and Python. docs/reading.md lists the keys.
// Arrays over axes have the field's own number of dimensions.
#pragma once

#include <nlohmann/json.hpp>

#include "results/reader/dataset.hpp"

namespace tp {

using Json = nlohmann::ordered_json;

// JSON has no NaN or Inf, so these become "NaN", "Infinity" and "-Infinity", as in Zarr's metadata.
Json json_number(double value);
// Indented. Bytes that are not UTF-8 become U+FFFD.
std::string json_text(const Json& value);

// Features, plug-ins and the like, by name.
Json whole_field_analyses(const FieldResult& field);

Json describe(const Attributes& attributes);
Json describe(const FieldSpec& field);
Json describe(const RunInfo& run);
Json describe(const StepLabel& label);
// A field's sizes, analysis and attachments.
Json describe(const FieldSpec& spec, const FieldResult& field);
// The step's labels, and what each field is, without a request. A whole step's lack their attributes.
Json describe_outline(const Step& step);
// The labels and each field's results. For a whole step also all of the outline, and attributes. Blocks.
Result<Json> describe(const Step& step);
Json describe(const Dataset& dataset);

}  // namespace tp
