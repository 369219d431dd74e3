// The codecs that the benchmark compares, each bound to one field and one absolute error.
#pragma once

#include "fields.hpp"

namespace tp::bench {

class Codec {
 public:
  virtual ~Codec() = default;
  // Returns the compressed size.
  virtual size_t compress() = 0;
  // Decodes what compress() last made.
  virtual void decompress(std::span<std::byte> values) = 0;
};

// Cuts the field into chunks as a helper does, and takes their statistics too. `field` must outlive it.
// If it `shrinks`, it then recodes each chunk, as a waiting rank does with the wave coding.
std::unique_ptr<Codec> tidepool_codec(const Field& field, double error, CodecMode mode,
                                      std::optional<TightCoding> shrinks = {});
// Accuracy mode, or reversible mode if `error` is zero.
std::unique_ptr<Codec> zfp_codec(const Field& field, double error);

}  // namespace tp::bench
