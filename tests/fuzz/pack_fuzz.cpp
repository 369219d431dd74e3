// The input is a pack's index. Its records go on to be assembled, as a helper would.
#include "format/samples.hpp"
#include "fuzz/enveloped.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp;
  static const Declaration declaration = sample_declaration();
  const Buffer pack = enveloped(FileKind::kPackIndex, data, size);
  std::ignore = decode_pack_envelopes(join({pack, pack, encode_pack({}).front()}).span());
  if (!decode_pack_index(pack.span())) return 0;
  std::vector<PackedRecord> records = packed("a.pack", pack);
  std::erase_if(records, [](const PackedRecord& record) {
    return record.entry.header.step != 0 || !check_declared(declaration, record.entry.header);
  });
  const Manifest manifest = build_manifest(declaration, 0, records);
  check_tiling(declaration, manifest);
  invariant(decode_manifest(declaration, encode_manifest(manifest).span()).has_value(),
            "what is built can be read");
  return 0;
}
