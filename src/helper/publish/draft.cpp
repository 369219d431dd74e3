#include "helper/publish/draft.hpp"

#include "common/analysis/analysis.hpp"
#include "common/format/chunks.hpp"
#include "common/format/distinct.hpp"
#include "common/format/labels.hpp"
#include "common/format/no_data.hpp"
#include "common/format/step_index.hpp"
#include "helper/publish/arrangement.hpp"
#include "helper/publish/step_marks.hpp"

namespace tp {
namespace {

void leave_out_rims(const Declaration& declaration, Manifest& manifest) {
  for (FieldResult& result : manifest.fields) {
    const FieldSpec& field = declaration.fields[result.field];
    for (StoredBlock& block : result.blocks) {
      if (has_lost_layers(field, block.box)) block.chunks.resize(chunks_of(block.box, field.dtype).size());
    }
  }
}

bool has_every_part(const Declaration& declaration, std::span<const PackedRecord> parts) {
  size_t named = declaration.writers;
  for (const PackedRecord& part : parts) named += part.entry.header.part->earlier.size();
  return parts.size() == named;
}

// Writes a whole step's fields into its draft, one after another.
class Drafter {
 public:
  explicit Drafter(StepDraft& draft) : draft_(draft), whole_(*draft.manifest.whole), forms_(whole_.forms) {}

  // Texts take as much memory as a range has, so those of all but the last go to a file of their own.
  Result<> add(const StepSum& sum, const PutValues& put_values) {
    std::vector<std::string>& files = draft_.manifest.files;
    const bool has_own_file = sum.range.until && put_values;
    value_file_ = has_own_file ? static_cast<uint32_t>(files.size()) : whole_.index_file;
    add(sum);
    if (draft_.fault || !has_own_file || value_bytes_ == 0) return {};
    value_bytes_ = 0;
    return put_values(std::exchange(draft_.index.values, {})).map([&](const std::string& name) {
      files.push_back(name);
    });
  }

  [[nodiscard]] uint64_t memory() const { return section_bytes_ + value_bytes_; }

 private:
  void add(const StepSum& sum) {
    arranger_.emplace(sum);
    for (const auto& [key, total] : sum.fields) {
      add(sum, total, key.second);
      if (draft_.fault) return;
    }
    arranger_.reset();
    for (const auto& [key, attribute] : sum.attributes) add(key.first, key.second, attribute);
  }

  void add(const StepSum& sum, const FieldTotal& total, uint32_t level) {
    auto [kind, form] = total.form.first().second;
    if (const auto& other = total.value.dissent())
      return leave_out(fmt::format("the value of '{}'", form.name), total.value.first().first, other->first);
    if (form.fill_value && total.without_fill) {
      draft_.add_remark(
          fmt::format("writer {} has stored field '{}' without its fill value, so its marks are data",
                      *total.without_fill, form.name));
    }
    const FieldSpec marked = with_mark(form, sum.marks);
    if (std::optional<TilingFault> blind = find_blind_rounding(marked, total)) {
      if (!sum.may_lack_fill) {
        draft_.fault = std::move(blind);
        return;
      }
      draft_.add_remark(blind->message);
    }
    WholeField field{std::exchange(form.name, {}), std::exchange(form.units, {}), kind, level};
    form.is_static &= draft_.manifest.step == 0;
    field.form = forms_.position_of(form);
    draft_.index.figures.push_back({.stats = total.stats});
    if (has_boxes(kind)) {
      place_boxes(total, field);
    } else {
      place_value(total.value.first(), marked, field);
    }
    FieldSpec& described = draft_.index.described.fields.emplace_back(whole_.spec_of(field));
    described.attributes = marked.attributes;
    described.recount = is_miscounted(draft_.index.described.id, marked, total);
    Buffers& section = draft_.index.places.back();
    FieldResult& figures = draft_.index.figures.back();
    if (wants_analysis(described)) {
      section_bytes_ += 2 * memory_of(figures.stats) + total.boxes * kBytesToArrangeABox;
    } else {
      section.push_back(encode_index_figures(std::exchange(figures, {})));  // Far smaller than decoded.
    }
    section_bytes_ +=
        sizeof field + sizeof form + sizeof figures + total_size(section) - section.front().size();
    whole_.fields.push_back(std::move(field));
  }

  void add(const std::string& owner, const std::string& name, const Testimony<AttributeWord>& attribute) {
    if (const auto& other = attribute.dissent()) {
      draft_.index.attributes[owner][name] = withdrawal();
      return leave_out(fmt::format("attribute '{}'{}", name, owner.empty() ? "" : " of '" + owner + "'"),
                       attribute.first().first, other->first);
    }
    const AttributeWord& word = attribute.first().second;
    if (word.value) {
      draft_.index.attributes[owner][name] = *word.value;
    } else {
      draft_.index.repeated[{owner, name}] = word.stand_in;
    }
  }

  void leave_out(std::string_view what, uint32_t one, uint32_t other) {
    draft_.add_remark(fmt::format("writers {} and {} disagree on {}, so the step is published without it",
                                  one, other, what));
  }

  void place_boxes(const FieldTotal& total, WholeField& field) {
    const std::shared_ptr<const Arrangement> arranged = arranger_->arrange(total, field.level);
    draft_.fault = arranged->fault;
    if (!draft_.fault && field.kind == ArrayKind::kRows) draft_.fault = check_column(field.name, arranged);
    IndexChunks chunks;
    std::vector<uint64_t> ends(whole_.index_file);
    for (const Arrangement::Piece& piece : arranged->pieces) {
      const auto& [pack, term] = total.terms[piece.term];
      const uint32_t first = term->first_chunks[piece.entry];
      const uint64_t start = piece.part->spread->chunk_offsets[first];
      chunks.gaps.push_back(static_cast<int64_t>(start - std::exchange(ends[pack], start)));
      for (const StoredChunk& chunk :
           std::span(piece.part->header.chunks).subspan(first, term->chunk_counts[piece.entry])) {
        chunks.sizes.push_back(chunk.size);
        chunks.checksums.push_back(chunk.checksum);
        ends[pack] += chunk.size;
        field.stored_bytes += chunk.size;
      }
    }
    field.boxes = static_cast<uint32_t>(arranged->boxes);
    field.cells = arranged->cells;
    field.error = total.error;
    draft_.index.places.push_back({arranged->layout, encode_index_chunks(chunks)});
  }

  // Otherwise the same row of two columns would not be the same particle.
  std::optional<TilingFault> check_column(const std::string& name,
                                          const std::shared_ptr<const Arrangement>& column) {
    const auto& [first_name, first] =
        tables_.try_emplace(name.substr(0, name.rfind('/')), name, column).first->second;
    std::vector<std::pair<uint32_t, uint64_t>> unlike;
    std::ranges::set_symmetric_difference(first->rows, column->rows, std::back_inserter(unlike));
    if (unlike.empty()) return std::nullopt;
    const uint32_t seat = unlike.front().first;
    const auto rows_in = [&](const Arrangement& one) {
      return one.rows.contains(seat) ? one.rows.at(seat) : 0;
    };
    return TilingFault{
        fmt::format("writer {} has {} rows of column '{}', but {} of '{}': every row of a table "
                    "must have all its columns",
                    seat, rows_in(*first), first_name, rows_in(*column), name),
        {seat}};
  }

  // It becomes a block in the index file, so that readers need know nothing more of scalars and texts.
  void place_value(const Testimony<std::string>::Word& word, const FieldSpec& form, WholeField& field) {
    const auto& [seat, value] = word;
    field.cells = value.size() / size_of(form.dtype);
    const Box box{.extent = {1, 1, field.cells}};
    IndexLayout layout;
    IndexChunks chunks;
    if (field.cells > 0) {
      layout = {{seat}, {value_file_}, {field.boxes = 1}};
      layout.add_box(box, 1);
      chunks.gaps = {static_cast<int64_t>(value_bytes_)};
    }
    for (const Chunk& chunk : chunks_of(box, form.dtype)) {
      const EncodedChunk encoded = NoData(form).encode({.dtype = form.dtype}, chunk.box.extent,
                                                       bytes_of(value).subspan(chunk.offset, chunk.size));
      chunks.sizes.push_back(static_cast<uint32_t>(encoded.bytes.size()));
      chunks.checksums.push_back(checksum(encoded.bytes.span()));
      draft_.index.figures.back().stats.merge(encoded.stats);
      draft_.index.values.push_back(encoded.bytes);
      field.stored_bytes += encoded.bytes.size();
    }
    value_bytes_ += field.stored_bytes;
    draft_.index.places.push_back({encode_index_layout(layout), encode_index_chunks(chunks)});
  }

  StepDraft& draft_;
  WholeStep& whole_;
  DistinctValues<FieldSpec> forms_;
  std::optional<Arranger> arranger_;
  std::map<std::string, std::pair<std::string, std::shared_ptr<const Arrangement>>>
      tables_;  // First columns.
  uint32_t value_file_ = 0;
  uint64_t value_bytes_ = 0;
  uint64_t section_bytes_ = 0;  // But for layouts, which fields share.
};

Buffers section_of(const IndexDraft& index, size_t field, const FieldResult& figures) {
  Buffers section = index.places[field];
  constexpr size_t kEnvelopes = 3;
  if (section.size() < kEnvelopes) section.push_back(encode_index_figures(figures));
  return section;
}

Result<> list_for_analyses(StepDraft& draft) {
  for (uint32_t field = 0; field < draft.index.described.fields.size(); ++field) {
    const FieldSpec& spec = draft.index.described.fields[field];
    if (!wants_analysis(spec) || spec.domain().cells() == 0) continue;
    const Buffer section = join(section_of(draft.index, field, draft.index.figures[field]));
    Result<FieldResult> result = decode_index_section(draft.manifest, field, section.span());
    if (!result) return fail(result.error());
    draft.manifest.fields.push_back(std::move(*result));
  }
  return {};
}

}  // namespace

void StepDraft::add_remark(std::string_view sentence) {
  constexpr int kMostNamed = 4;
  constexpr std::string_view kMore = "and so on";
  if (remark.ends_with(kMore)) return;
  if (!remark.empty()) remark += "; ";
  remark += std::ranges::count(remark, ';') < kMostNamed ? sentence : kMore;
}

StepDraft draft_blocks(const Declaration& declaration, StepIndex step,
                       std::span<const PackedRecord> records) {
  StepDraft draft{build_manifest(declaration, step, records), describe_label_clash(declaration, records)};
  leave_out_rims(declaration, draft.manifest);
  draft.fault = check_tiling(declaration, draft.manifest);
  Declaration& described = draft.index.described;
  for (const FieldResult& field : draft.manifest.fields) {
    if (!may_count_missing_value(declaration.id, declaration.fields[field.field], field.stats)) continue;
    if (described.fields.empty()) described = {.id = declaration.id, .fields = declaration.fields};
    described.fields[field.field].recount = true;
  }
  return draft;
}

Result<StepDraft> draft_whole_step(const Declaration& declaration, StepIndex step,
                                   std::span<const PackedRecord> parts, StepSum& sum,
                                   const SumPacks& sum_packs, const PutValues& put_values) {
  if (!has_every_part(declaration, parts))
    return fail(Code::kUnavailable, "some of its parts were not collected");
  const std::span<const PackedRecord> endings = parts.first(declaration.writers);
  StepDraft draft{{.step = step, .label = agreed_label(endings)}, describe_label_clash(declaration, endings)};
  draft.fault = find_number_clash(endings);
  if (!draft.fault) draft.fault = sum.find_disagreement();
  if (draft.fault) return draft;

  Manifest& manifest = draft.manifest;
  // The last packs may have only attributes. The manifest does not name those, so they go once it is there.
  std::span packs = sum.packs;
  while (packs.back()->has_only_attributes() && packs.back()->sum.forms.empty())
    packs = packs.first(packs.size() - 1);
  for (const auto& pack : packs) manifest.files.push_back(pack->file);
  manifest.whole = {number_in(endings.front().entry.header.digest), static_cast<uint32_t>(packs.size())};
  manifest.files.emplace_back();
  draft.index.described.id = declaration.id;
  for (const PackedRecord& ending : endings) draft.index.endings.push_back(ending.entry.header.digest);
  Drafter drafter(draft);
  if (const Result<> added = drafter.add(sum, put_values); !added) return fail(added.error());
  while (!draft.fault && sum.range.until) {
    sum = sum.next_range();
    if (const Result<> summed = sum_packs(sum, drafter.memory()); !summed) return fail(summed.error());
    draft.fault = sum.find_disagreement();
    if (draft.fault) break;
    if (const Result<> added = drafter.add(sum, put_values); !added) return fail(added.error());
  }
  if (draft.fault) return draft;
  draft.index.memory = drafter.memory();
  return list_for_analyses(draft).map([&] { return std::move(draft); });
}

Buffers finish_index(Manifest& manifest, IndexDraft index, std::string file_name) {
  WholeStep& whole = *manifest.whole;
  manifest.files[whole.index_file] = std::move(file_name);
  for (FieldResult& analysed : std::exchange(manifest.fields, {})) {
    const uint32_t field = analysed.field;
    index.figures[field] = std::move(analysed);
  }
  Buffers file = index.values;
  uint64_t size = total_size(file);
  const auto append = [&](const Buffers& section) {
    file.insert(file.end(), section.begin(), section.end());
    return FileRange{std::exchange(size, size + total_size(section)), total_size(section)};
  };
  for (size_t field = 0; field < whole.fields.size(); ++field)
    whole.fields[field].section = append(section_of(index, field, index.figures[field]));
  whole.endings = append({encode_endings(index.endings)});
  return file;
}

}  // namespace tp
