// The input is a manifest of the sample declaration.
#include "format/samples.hpp"
#include "fuzz/enveloped.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp;
  static const Declaration declaration = sample_declaration();
  const auto manifest = decode_manifest(declaration, enveloped(FileKind::kManifest, data, size).span());
  if (!manifest) return 0;
  check_tiling(declaration, *manifest);
  invariant(decode_manifest(declaration, encode_manifest(*manifest).span()).has_value(),
            "a manifest can be copied");
  return 0;
}
