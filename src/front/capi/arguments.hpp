// Turns the structs of the writing interface into the library's own types.
#pragma once

#include <tidepool/tidepool.h>

#include "rank/writer/writer.hpp"

namespace tp::capi {

struct PoolOptions {
  WriterOptions writer;
  std::optional<Duration> exit_timeout;
  std::optional<Duration> wait_timeout;
};

Result<PoolOptions> convert(const tidepool_options* given);
Result<Declaration> convert(const tidepool_declaration* given);
// The result points into `given`'s field name and values.
Result<UserBlock> convert(const tidepool_block* given);

// The parts of those, for structs that are whole. A field's name must not be null, and its errors leave it
// out.
Result<FieldSpec> convert_field(const tidepool_field& given);
Result<UserArray> convert_array(const tidepool_block& given);
Result<Dtype> convert_type(int64_t dtype, int64_t components);
Result<> set_attributes(const tidepool_attribute* given, size_t count, Attributes& attributes);

// A negative number or NaN is forever.
Duration timeout_of(double seconds);

}  // namespace tp::capi
