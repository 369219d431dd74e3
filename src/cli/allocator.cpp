// jemalloc's settings. The first touch of fresh memory is slower than the codec, so all threads share one
// heap, and block-sized buffers stay in it like any others.
extern "C" {
[[gnu::visibility("default")]] const char* malloc_conf =
    "narenas:1,oversize_threshold:0,lg_extent_max_active_fit:64";
}
