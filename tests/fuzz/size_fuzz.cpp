// The input is a size as typed.
#include "common/usage/size.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp;
  if (const Result<uint64_t> bytes = parse_size({reinterpret_cast<const char*>(data), size}))
    invariant(parse_size(std::to_string(*bytes)).value() == *bytes, "a size that is printed reads the same");
  return 0;
}
