#include "common/analysis/features/stitcher.hpp"

namespace tp::analysis {
namespace {

constexpr size_t kFaceOverheadBytes = 128;
constexpr uint32_t kWhole = UINT32_MAX;

uint32_t overlap(uint64_t a, uint64_t a_size, uint64_t b, uint64_t b_size) {
  return std::max(std::min(a + a_size, b + b_size), std::max(a, b)) - std::max(a, b);
}

// A run's ends as numbers that compare across the faces of a plane: the row, then the column.
struct Span {
  uint64_t first;
  uint64_t last;
};

Span span_of(const FaceShape& face, FaceRun run) {
  const uint32_t first = run.first;
  const uint64_t place =
      uint64_t{face.row + first / face.columns} << 32 | (face.column + first % face.columns);
  return {place, place + (run.last - first)};
}

std::span<const FaceRun> runs_from_row(const FaceShape& face, std::span<const FaceRun> runs, uint32_t row) {
  const uint64_t cell = uint64_t{std::max(row, face.row) - face.row} * face.columns;
  return {std::ranges::partition_point(runs, [&](FaceRun run) { return run.first < cell; }), runs.end()};
}

// Calls `touch` with the regions of each two runs that lie against each other.
void for_each_contact(const Face& a, const Face& b, const auto& touch) {
  std::span<const FaceRun> a_runs = runs_from_row(a.shape, a.runs, b.shape.row);
  std::span<const FaceRun> b_runs = runs_from_row(b.shape, b.runs, a.shape.row);
  while (!a_runs.empty() && !b_runs.empty()) {
    const Span here = span_of(a.shape, a_runs.front());
    const Span there = span_of(b.shape, b_runs.front());
    if (std::max(here.first, there.first) <= std::min(here.last, there.last)) {
      touch(a_runs.front().region, b_runs.front().region);
    }
    a_runs = a_runs.subspan(here.last <= there.last ? 1 : 0);
    b_runs = b_runs.subspan(there.last <= here.last ? 1 : 0);
  }
}

}  // namespace

void Stitcher::add(const Patch& patch) {
  const size_t first_region = regions_.size();
  regions_.insert(regions_.end(), patch.regions.begin(), patch.regions.end());
  sets_.grow(regions_.size());

  // The faces of one patch have met each other already, so none is kept until all have been laid.
  std::vector<Face> still_open;
  auto runs = patch.runs.begin();
  for (const FaceShape& shape : patch.faces) {
    Face face{shape, {runs, runs + shape.run_count}};
    runs += shape.run_count;
    for (FaceRun& run : face.runs) run.region += first_region;
    meet_opposite_faces(face);
    if (face.shape.unmet_cells > 0) still_open.push_back(std::move(face));
  }
  for (Face& face : still_open) keep(std::move(face));

  // Settling visits all that is held, so it waits until that much has come in.
  const size_t new_bytes = (regions_.size() - settled_regions_) * sizeof(Region);
  if (new_bytes > held_bytes() / 2) settle();
}

void Stitcher::meet_opposite_faces(Face& face) {
  FaceShape& shape = face.shape;
  const auto found = sheets_.find({shape.axis, shape.plane, shape.upper ^ 1});
  if (found == sheets_.end()) return;
  found->second.visit_near(shape, [&](Face& opposite) {
    FaceShape& other = opposite.shape;
    const uint32_t met = overlap(shape.row, shape.rows, other.row, other.rows) *
                         overlap(shape.column, shape.columns, other.column, other.columns);
    if (met > 0) for_each_contact(face, opposite, [this](uint32_t a, uint32_t b) { sets_.join(a, b); });
    shape.unmet_cells -= met;
    other.unmet_cells -= met;
    if (other.unmet_cells == 0) face_bytes_ -= kFaceOverheadBytes + other.run_count * sizeof(FaceRun);
  });
  if (found->second.empty()) sheets_.erase(found);
}

void Stitcher::keep(Face face) {
  const FaceShape shape = face.shape;
  if (shape.run_count == 0 && !keeps_blank_faces_) return;
  sheets_[{shape.axis, shape.plane, shape.upper}].add(std::move(face));
  face_bytes_ += kFaceOverheadBytes + shape.run_count * sizeof(FaceRun);
}

void Stitcher::give_up_blank_faces() {
  if (!std::exchange(keeps_blank_faces_, false)) return;
  face_bytes_ = 0;
  for (auto& [key, sheet] : std::exchange(sheets_, {}))
    sheet.for_each([this](Face& face) { keep(std::move(face)); });
}

void Stitcher::settle() {
  const auto for_each_run = [this](const auto& visit) {
    for (auto& [key, sheet] : sheets_)
      sheet.for_each([&](Face& face) { std::ranges::for_each(face.runs, visit); });
  };
  std::vector<uint32_t> renamed(regions_.size(), kWhole);
  for_each_run([&](FaceRun& run) {
    run.region = sets_.find(run.region);
    renamed[run.region] = 0;
  });
  for (uint32_t region = 0; region < regions_.size(); ++region) {
    if (const uint32_t root = sets_.find(region); root != region) regions_[root].merge(regions_[region]);
  }
  uint32_t kept = 0;
  for (uint32_t region = 0; region < regions_.size(); ++region) {
    if (renamed[region] != kWhole) {
      renamed[region] = kept;
      regions_[kept++] = regions_[region];
    } else if (sets_.find(region) == region) {
      census_.add(regions_[region]);
    }
  }
  for_each_run([&](FaceRun& run) { run.region = renamed[run.region]; });
  regions_.resize(kept);
  sets_.reset(kept);
  settled_regions_ = kept;
}

std::vector<Seam> Stitcher::find_seams(const Extent& shape) {
  std::vector<Seam> seams;
  for (uint32_t axis = 0; axis < 3; ++axis) {
    const auto start = sheets_.find({axis, 0, 0});
    const auto end = sheets_.find({axis, static_cast<uint32_t>(shape[axis]), 1});
    if (start == sheets_.end() || end == sheets_.end()) continue;
    const auto add = [&](uint32_t at_start, uint32_t at_end) {
      const Seam seam{at_start, at_end, axis};
      if (seams.empty() || seams.back() != seam) seams.push_back(seam);
    };
    start->second.for_each([&](const Face& face) {
      end->second.visit_near(face.shape,
                             [&](const Face& opposite) { for_each_contact(face, opposite, add); });
    });
  }
  return seams;
}

void Stitcher::close(const Extent& shape) {
  settle();
  const std::vector<Seam> seams = find_seams(shape);
  sheets_.clear();
  face_bytes_ = 0;
  join_across_seams(std::exchange(regions_, {}), seams, shape, census_);
}

size_t Stitcher::held_bytes() const { return face_bytes_ + regions_.size() * sizeof(Region); }

Patch Stitcher::open_patch() const {
  Patch patch;
  patch.regions.assign(regions_.begin(), regions_.end());
  for (const auto& [key, sheet] : sheets_) {
    sheet.for_each([&](const Face& face) {
      patch.faces.push_back(face.shape);
      patch.runs.insert(patch.runs.end(), face.runs.begin(), face.runs.end());
    });
  }
  return patch;
}

bool well_formed(const Patch& patch) {
  uint64_t run_count = 0;
  for (const FaceShape& face : patch.faces) {
    const uint64_t cells = uint64_t{face.rows} * face.columns;
    if (cells == 0 || cells > kMaxFaceCells) return false;
    run_count += face.run_count;
  }
  return run_count == patch.runs.size() &&
         std::ranges::all_of(patch.runs, [&](FaceRun run) { return run.region < patch.regions.size(); });
}

}  // namespace tp::analysis
