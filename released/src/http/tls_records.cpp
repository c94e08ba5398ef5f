#include "http/tls_records.hpp"

#include <openssl/ssl.h>

#include <boost/system/system_error.hpp>
#include <utility>

namespace tickgrid::http {
namespace {

/// Each connection whose client has stopped reading holds this much, encrypted.
constexpr std::size_t kBodyBytesAtOnce = 7 * TlsRecords::kRecordBytes;
/// For the records' own headers and tags, even if the client has asked for the smallest records.
constexpr std::size_t kSpareBytes = TlsRecords::kRecordBytes + 4096;

void require(bool succeeded) {
  if (!succeeded) throw boost::system::system_error(make_error_code(boost::system::errc::protocol_error));
}

}  // namespace

TlsRecords::TlsRecords(SSL& tls, std::string_view head, std::string_view body) : tls_(tls), head_(head), body_(body) {
  BIO* written = nullptr;
  BIO* read = nullptr;
  require(BIO_new_bio_pair(&written, head.size() + std::min(body.size(), kBodyBytesAtOnce) + kSpareBytes, &read, 1) ==
          1);
  written_.reset(written);
  read_.reset(read);
}

std::string_view TlsRecords::next() {
  // The session frees the end that it gives up, so each gets another reference first.
  BIO* const streams_own = SSL_get_wbio(&tls_);
  BIO_up_ref(streams_own);
  BIO_up_ref(written_.get());
  SSL_set0_wbio(&tls_, written_.get());
  const std::string_view part = body_.substr(0, kBodyBytesAtOnce);
  const bool encrypted = encrypt(std::exchange(head_, {})) && encrypt(part);
  SSL_set0_wbio(&tls_, streams_own);
  require(encrypted);
  body_.remove_prefix(part.size());

  // Taking all there is also takes the buffer back to its start, so the records never wrap around its end.
  char* records = nullptr;
  const int size = BIO_nread(read_.get(), &records, INT_MAX);
  require(size > 0 && BIO_ctrl_pending(read_.get()) == 0);
  return {records, std::size_t(size)};
}

bool TlsRecords::encrypt(std::string_view text) {
  for (std::size_t taken = 0; !text.empty(); text.remove_prefix(taken)) {
    if (SSL_write_ex(&tls_, text.data(), text.size(), &taken) != 1) return false;
  }
  return true;
}

}  // namespace tickgrid::http
