// The 3D heat equation with a pulsing source and cold walls, cut into slabs along z.
// Usage: mpirun heat_cpp POOL FOLDER RUN LAST_CYCLE PAUSE_MS
// It dumps each output to FOLDER too, and resumes from the checkpoint there, on any number of ranks.
#include <mpi.h>

#include <chrono>
#include <cmath>
#include <iostream>
#include <thread>
#include <tidepool/tidepool.hpp>

namespace {

constexpr int kNx = 48, kNy = 32, kNz = 24;
constexpr int kOutputEvery = 10, kCheckpointEvery = 50;
constexpr double kDt = 0.1;

// One rank's planes, inside one layer of ghost cells.
class Slab {
 public:
  Slab(int rank, int ranks)
      : first(kNz * rank / ranks),
        planes(kNz * (rank + 1) / ranks - first),
        below_(rank > 0 ? rank - 1 : MPI_PROC_NULL),
        above_(rank + 1 < ranks ? rank + 1 : MPI_PROC_NULL),
        u_(at(planes + 2, 0, 0)),
        next_(u_) {}

  void advance(int cycle) {
    exchange(1, below_, planes + 1, above_);
    exchange(planes, above_, 0, below_);
    for (int k = 1; k <= planes; ++k) {
      for (int j = 1; j <= kNy; ++j) {
        for (int i = 1; i <= kNx; ++i) {
          const double around = u_[at(k, j, i - 1)] + u_[at(k, j, i + 1)] + u_[at(k, j - 1, i)] +
                                u_[at(k, j + 1, i)] + u_[at(k - 1, j, i)] + u_[at(k + 1, j, i)];
          const double distance = std::hypot(i - 30, j - 12, first + k - 10);
          const double source = (1 + std::sin(0.05 * cycle)) * std::exp(-distance * distance / 20);
          next_[at(k, j, i)] = u_[at(k, j, i)] + kDt * (around - 6 * u_[at(k, j, i)] + source);
        }
      }
    }
    u_.swap(next_);
  }

  [[nodiscard]] tidepool::Array<double> interior() const {
    return tidepool::Array(u_.data(), {planes + 2, kNy + 2, kNx + 2}).interior(1);
  }

  // Writes or reads this slab's part of a raw file of the whole field.
  template <class Transfer>
  void access(const std::string& path, int mode, Transfer transfer) {
    const std::array whole{planes + 2, kNy + 2, kNx + 2}, inner{planes, kNy, kNx}, corner{1, 1, 1};
    MPI_Datatype cells = MPI_DATATYPE_NULL;
    MPI_Type_create_subarray(3, whole.data(), inner.data(), corner.data(), MPI_ORDER_C, MPI_DOUBLE, &cells);
    MPI_Type_commit(&cells);
    MPI_File file = MPI_FILE_NULL;
    MPI_File_open(MPI_COMM_WORLD, path.c_str(), mode, MPI_INFO_NULL, &file);
    transfer(file, MPI_Offset{8} * first * kNy * kNx, u_.data(), 1, cells, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    MPI_Type_free(&cells);
  }

  const int first;
  const int planes;

 private:
  static int at(int k, int j, int i) { return (k * (kNy + 2) + j) * (kNx + 2) + i; }
  void exchange(int sent, int to, int received, int from) {
    MPI_Sendrecv(&u_[at(sent, 0, 0)], at(1, 0, 0), MPI_DOUBLE, to, 0, &u_[at(received, 0, 0)], at(1, 0, 0),
                 MPI_DOUBLE, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }

  int below_;
  int above_;
  std::vector<double> u_;
  std::vector<double> next_;
};

void solve(const std::string& pool_file, const std::string& folder, const std::string& run, int last_cycle,
           std::chrono::milliseconds pause) {
  int rank = 0, ranks = 0, first_cycle = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  if (ranks > kNz) throw std::invalid_argument("more ranks than planes");
  Slab slab(rank, ranks);
  const auto dump = [&](int cycle) { return folder + "/u-" + std::to_string(cycle) + ".raw"; };

  MPI_File checkpoint = MPI_FILE_NULL;  // Holds the cycle of the dump to resume from.
  MPI_File_open(MPI_COMM_WORLD, (folder + "/checkpoint").c_str(), MPI_MODE_RDWR | MPI_MODE_CREATE,
                MPI_INFO_NULL, &checkpoint);
  MPI_File_read_at(checkpoint, 0, &first_cycle, 1, MPI_INT, MPI_STATUS_IGNORE);
  if (first_cycle > 0) slab.access(dump(first_cycle), MPI_MODE_RDONLY, MPI_File_read_at);

  const tidepool::Pool pool(pool_file);
  const tidepool::Field u{.name = "u",
                          .shape = {kNz, kNy, kNx},
                          .dtype = TIDEPOOL_FLOAT64,
                          .blocks = ranks,
                          .abs_error = 1e-6,
                          .units = "K",
                          .spacing = {0.3, 0.2, 0.1}};
  const tidepool::Simulation sim = pool.open(
      {.name = "heat", .run = run, .first_step = first_cycle, .step_stride = kOutputEvery, .fields = {u}});

  for (int cycle = first_cycle; cycle <= last_cycle; slab.advance(cycle++)) {
    if (cycle % kOutputEvery != 0) continue;
    slab.access(dump(cycle), MPI_MODE_WRONLY | MPI_MODE_CREATE, MPI_File_write_at);
    sim.put(cycle, "u", rank, {slab.first, 0, 0}, slab.interior(), {.time = cycle * kDt});
    std::this_thread::sleep_for(pause);  // Stands for the work of a larger problem.
    if (cycle % kCheckpointEvery != 0) continue;
    sim.flush();  // A restart will not send the earlier steps again.
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) MPI_File_write_at(checkpoint, 0, &cycle, 1, MPI_INT, MPI_STATUS_IGNORE);
  }
  pool.close();
  MPI_File_close(&checkpoint);
}

}  // namespace

int main(int argc, char** argv) {
  int threading = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &threading);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  try {
    if (argc != 6) throw std::invalid_argument("usage: heat_cpp POOL FOLDER RUN LAST_CYCLE PAUSE_MS");
    solve(argv[1], argv[2], argv[3], std::stoi(argv[4]), std::chrono::milliseconds(std::stoi(argv[5])));
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  MPI_Finalize();
}
