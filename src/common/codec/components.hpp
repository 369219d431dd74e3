// A chunk whose cells have components is coded as one chunk for each, so that like is predicted from like.
#pragma once

#include "common/codec/codec.hpp"

namespace tp::codec {

// The result may be longer than the raw values. Its statistics lack those of the magnitude.
EncodedChunk encode_components(const CodecSettings& settings, const Extent& extent, ByteSpan values);

Buffer join_components(const Buffers& parts);

// `body` is what follows the version and the method. Empty if it is damaged.
std::vector<ByteSpan> split_components(Dtype dtype, ByteSpan body);

// If it `skims`, it only checks the body.
bool decode_components(Dtype dtype, const Extent& extent, ByteSpan body, std::span<std::byte> values,
                       bool skims);

}  // namespace tp::codec
