#include "operator/verify/whole_step_check.hpp"

#include <fmt/format.h>

#include "common/format/layout.hpp"
#include "common/format/step_index.hpp"
#include "common/store/results.hpp"

namespace tp::verify {
namespace {

std::string describe_field(std::string_view name, uint32_t level) {
  return level == 0 ? fmt::format("field '{}'", name) : fmt::format("field '{}' on level {}", name, level);
}

std::string describe_array(const load::PlannedField& field, uint32_t writer, const Box& box) {
  return fmt::format("writer {}'s array at ({}) of {}", writer,
                     fmt::join(own_axes(field.spec, box.start), ", "),
                     describe_field(field.spec.name, field.level));
}

}  // namespace

Result<> WholeStepCheck::check_contents() {
  if (const int64_t sent = load::planned_number(recorded_.step); manifest_.whole->number != sent)
    breach(Promise::kRight, fmt::format("it has the number {}, and not {}", manifest_.whole->number, sent));
  match_fields();
  return check_endings();
}

Result<Buffer> WholeStepCheck::read_index(const FileRange& range) {
  const std::string& file = manifest_.files[manifest_.whole->index_file];
  return store_.read(layout::step_file(declaration_.id, recorded_.step, file), range.offset, range.size);
}

Result<> WholeStepCheck::check_endings() {
  variants_.resize(by_rank_.size());
  const Result<std::vector<Digest>> endings =
      read_index(manifest_.whole->endings).and_then([](const Buffer& bytes) {
        return decode_endings(bytes.span());
      });
  if (!endings && !is_damage(endings.error())) return fail(endings.error());
  if (!endings) {
    lost("its list of writers cannot be read: " + endings.error().message);
    return {};
  }
  findings_.totals.blocks = endings->size();
  if (endings->size() > by_rank_.size()) breach(Promise::kRight, "it has more writers than its run");
  for (uint32_t writer = 0; writer < by_rank_.size(); ++writer)
    variants_[writer] = check_digest(writer, writer < endings->size() ? &(*endings)[writer] : nullptr);
  return {};
}

void WholeStepCheck::match_fields() {
  const WholeStep& whole = *manifest_.whole;
  std::map<std::pair<std::string_view, uint32_t>, uint32_t> unmatched;
  for (uint32_t i = 0; i < whole.fields.size(); ++i)
    unmatched[{whole.fields[i].name, whole.fields[i].level}] = i;

  for (const load::PlannedField& planned : load::planned_fields(workload_, recorded_.simulation)) {
    if (!puts_.contains(planned.level)) puts_[planned.level] = puts_of(planned);
    fields_.push_back({planned});
    const auto found = unmatched.extract({planned.spec.name, planned.level});
    if (!found) continue;
    const WholeField& stored = whole.fields[found.mapped()];
    FieldSpec spec = whole.forms[stored.form];
    spec.name = stored.name;
    spec.units = stored.units;
    const std::string unlike =
        stored.kind == planned.kind ? describe_difference(spec, planned.spec) : name_of(stored.kind);
    if (unlike.empty()) {
      fields_.back().position = found.mapped();
    } else {
      breach(Promise::kRight,
             fmt::format("{} is not as it was sent: {}", describe_field(stored.name, stored.level), unlike));
    }
    findings_.totals.raw_bytes += stored.cells * size_of(spec.dtype);
    findings_.totals.encoded_bytes += stored.stored_bytes;
  }
  for (const auto& [field, position] : unmatched)
    breach(Promise::kRight, describe_field(field.first, field.second) + " was never sent");
}

std::vector<WholeStepCheck::Put> WholeStepCheck::puts_of(const load::PlannedField& field) const {
  std::vector<Put> puts;
  uint64_t rows = 0;
  for (uint32_t writer = 0; writer < by_rank_.size(); ++writer) {
    const uint64_t before = rows;
    for (Box box :
         load::planned_boxes(workload_, {recorded_.simulation, writer}, recorded_.step, field.level)) {
      if (field.kind == ArrayKind::kRows) rows += box.cells();
      box.start[2] += before;
      puts.push_back({writer, box, before});
    }
  }
  return puts;
}

Result<> WholeStepCheck::compare(size_t piece) {
  const Field& field = fields_[piece];
  if (!field.position) return compare_field(field.planned, {});
  const WholeField& stored = manifest_.whole->fields[*field.position];
  const Result<FieldResult> published = read_index(stored.section).and_then([&](const Buffer& section) {
    return decode_index_section(manifest_, *field.position, section.span());
  });
  if (published) return compare_field(field.planned, *published);
  if (!is_damage(published.error())) return fail(published.error());
  lost(fmt::format("{} cannot be read: {}", describe_field(stored.name, stored.level),
                   published.error().message));
  return {};
}

std::vector<const WholeStepCheck::Put*> WholeStepCheck::match_blocks(const load::PlannedField& field,
                                                                     std::span<const StoredBlock> blocks) {
  const std::vector<Put>& puts = puts_.at(field.level);
  std::vector<std::vector<Box>> pieces(puts.size());
  std::vector<const Put*> origins;
  auto last = puts.begin();
  for (const StoredBlock& block : blocks) {
    const Put*& origin = origins.emplace_back();
    const auto holds = [&](const Put& put) {
      return put.writer == block.block && intersect(put.box, block.box) == block.box;
    };
    // Blocks come in the order of their puts, as a rule.
    auto put = std::find_if(last, puts.end(), holds);
    if (put == puts.end()) put = std::ranges::find_if(puts, holds);
    if (put == puts.end()) {
      breach(Promise::kRight, describe_array(field, block.block, block.box) + " was never sent");
      continue;
    }
    std::vector<Box>& found = pieces[(last = put) - puts.begin()];
    if (std::ranges::any_of(found, [&](const Box& box) { return intersect(box, block.box).cells() > 0; })) {
      breach(Promise::kElastic, describe_array(field, block.block, block.box) + " is in it twice");
      continue;
    }
    found.push_back(block.box);
    origin = &*put;
  }
  for (size_t i = 0; i < puts.size(); ++i) {
    uint64_t missing = puts[i].box.cells();
    for (const Box& box : pieces[i]) missing -= box.cells();
    if (missing == 0) continue;
    const std::string what =
        fmt::format("it lacks {} cells of {}", missing, describe_array(field, puts[i].writer, puts[i].box));
    breach(Promise::kRight, what);
    if (load::acknowledgement(by_rank_[puts[i].writer]) != nullptr) lost(what + ", which was acknowledged");
  }
  return origins;
}

Result<> WholeStepCheck::compare_field(const load::PlannedField& field, const FieldResult& published) {
  const std::vector<const Put*> origins = match_blocks(field, published.blocks);
  CellTally tally;
  size_t compared = 0;
  for (size_t i = 0; i < origins.size(); ++i) {
    const Put* put = origins[i];
    if (put == nullptr || !variants_[put->writer]) continue;
    const load::WritersStep sent{
        {recorded_.simulation, put->writer}, recorded_.step, *variants_[put->writer]};
    const auto fill = [&](Box box, std::span<std::byte> values) {
      box.start[2] -= put->rows_before;
      load::fill_planned(field_, sent, field, box, values);
    };
    const Originals originals{fill, [&] { return describe_array(field, put->writer, put->box); }};
    const Result<bool> was_read = compare_block(field.spec, published, published.blocks[i], originals, tally);
    if (!was_read) return fail(was_read.error());
    compared += *was_read ? 1 : 0;
  }
  // A block that could not be compared has been reported, and the statistics cannot be checked without it.
  if (compared < origins.size()) return {};
  for (const std::string& fault : check_field(field.spec, published, tally))
    breach(Promise::kRight, fmt::format("{}: {}", describe_field(field.spec.name, field.level), fault));
  return {};
}

}  // namespace tp::verify
