#include "wire/compression.h"

#include <zstd.h>

#include <memory>

#include "base/check.h"

namespace tidegate {
namespace {

constexpr std::size_t kMaxUnpackedBytes = std::size_t{4} << 20;

}  // namespace

// Making a context costs more than a page's compression, so each thread keeps its own.
std::string compress(const std::string& plain) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);  // A crash's statement is summed from these.
  const std::size_t size =
      ZSTD_compress2(context.get(), packed.data(), packed.size(), plain.data(), plain.size());
  check(!ZSTD_isError(size), "a buffer of zstd's own bound is large enough");
  packed.resize(size);
  return packed;
}

std::optional<std::string> decompress(std::string_view packed) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > kMaxUnpackedBytes) return std::nullopt;  // zstd's error values are larger too.
  std::string plain(size, '\0');
  if (ZSTD_decompressDCtx(context.get(), plain.data(), plain.size(), packed.data(), packed.size()) != size) {
    return std::nullopt;
  }
  return plain;
}

}  // namespace tidegate
