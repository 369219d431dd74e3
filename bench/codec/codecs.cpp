#include "codecs.hpp"

#include <zfp.h>

#include "common/format/chunks.hpp"

namespace tp::bench {
namespace {

class TidepoolCodec final : public Codec {
 public:
  TidepoolCodec(const Field& field, double error, CodecMode mode, std::optional<TightCoding> shrinks)
      : values_(field.values),
        settings_{.dtype = field.dtype, .mode = mode, .error = error, .fill_value = field.fill_value},
        chunks_(chunks_of({.extent = field.extent}, field.dtype)),
        encoded_(chunks_.size()),
        shrinks_(shrinks) {}

  size_t compress() override {
    for (size_t i = 0; i < chunks_.size(); ++i) {
      const Chunk& chunk = chunks_[i];
      encoded_[i] =
          encode_chunk(settings_, chunk.box.extent, values_.subspan(chunk.offset, chunk.size)).bytes;
      if (shrinks_) encoded_[i] = shrink_chunk(settings_.dtype, chunk.box.extent, encoded_[i], *shrinks_);
    }
    return total_size(encoded_);
  }

  void decompress(std::span<std::byte> values) override {
    for (size_t i = 0; i < chunks_.size(); ++i) {
      const Chunk& chunk = chunks_[i];
      const Result<> done = decode_chunk(settings_.dtype, chunk.box.extent, encoded_[i].span(),
                                         values.subspan(chunk.offset, chunk.size));
      if (!done) throw std::runtime_error(done.error().message);
    }
  }

 private:
  ByteSpan values_;
  CodecSettings settings_;
  std::vector<Chunk> chunks_;
  Buffers encoded_;
  std::optional<TightCoding> shrinks_;
};

class ZfpCodec final : public Codec {
 public:
  ZfpCodec(const Field& field, double error) : values_(field.values) {
    // ZFP pads every axis to four cells, so it is told only of those longer than one, fastest first.
    std::vector<size_t> axes;
    std::copy_if(field.extent.rbegin(), field.extent.rend(), std::back_inserter(axes),
                 [](size_t n) { return n > 1; });
    if (axes.empty()) axes.push_back(1);
    axes.resize(3);
    zfp_field_set_type(field_.get(), field.dtype == Dtype::kFloat32 ? zfp_type_float : zfp_type_double);
    zfp_field_set_size_3d(field_.get(), axes[0], axes[1], axes[2]);
    if (error > 0) {
      zfp_stream_set_accuracy(zfp_.get(), error);
    } else {
      zfp_stream_set_reversible(zfp_.get());
    }
    buffer_.resize(zfp_stream_maximum_size(zfp_.get(), field_.get()));
    bits_.reset(stream_open(buffer_.data(), buffer_.size()));
    zfp_stream_set_bit_stream(zfp_.get(), bits_.get());
  }

  size_t compress() override {
    zfp_stream_rewind(zfp_.get());
    zfp_field_set_pointer(field_.get(), const_cast<std::byte*>(values_.data()));
    return zfp_compress(zfp_.get(), field_.get());
  }

  void decompress(std::span<std::byte> values) override {
    zfp_stream_rewind(zfp_.get());
    zfp_field_set_pointer(field_.get(), values.data());
    if (zfp_decompress(zfp_.get(), field_.get()) == 0) throw std::runtime_error("ZFP failed to decompress");
  }

 private:
  template <class T>
  using Owned = std::unique_ptr<T, void (*)(T*)>;

  ByteSpan values_;
  std::vector<std::byte> buffer_;
  Owned<zfp_field> field_{zfp_field_alloc(), zfp_field_free};
  Owned<bitstream> bits_{nullptr, stream_close};
  Owned<zfp_stream> zfp_{zfp_stream_open(nullptr), zfp_stream_close};
};

}  // namespace

std::unique_ptr<Codec> tidepool_codec(const Field& field, double error, CodecMode mode,
                                      std::optional<TightCoding> shrinks) {
  return std::make_unique<TidepoolCodec>(field, error, mode, shrinks);
}

std::unique_ptr<Codec> zfp_codec(const Field& field, double error) {
  return std::make_unique<ZfpCodec>(field, error);
}

}  // namespace tp::bench
