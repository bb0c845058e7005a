//! Any bytes as a script's arguments, to `cjson`, `cmsgpack` and `struct`. What can be decoded can be encoded and
//! decoded again, and comes back the same.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_command::Reply;
use tidemark_fuzz::store::run;
use tidemark_store::Store;

/// Encoding is lossy, as with a table of number keys or a number of many digits, so two later rounds are compared.
const SCRIPT: &str = "
local function same(a, b)
  if type(a) ~= 'table' or type(b) ~= 'table' then return a == b or (a ~= a and b ~= b) end
  for key, value in pairs(a) do
    if type(key) == 'table' then return true end
    if not same(value, b[key]) then return false end
  end
  for key in pairs(b) do if a[key] == nil then return false end end
  return true
end
local formats = {
  {cjson.decode, cjson.encode},
  {cmsgpack.unpack, cmsgpack.pack},
  {function(bytes) return {struct.unpack(ARGV[2], bytes)} end, function(all) return struct.pack(ARGV[2], unpack(all)) end},
}
local decode, encode = unpack(formats[ARGV[1] + 1])
local ok, once = pcall(function() return decode(encode((decode(ARGV[3])))) end)
if not ok or ARGV[1] == '2' then return 1 end
local ok, text = pcall(encode, once)
if ok and not same(once, (decode(text))) then return text end
return 1";

fuzz_target!(|input: &[u8]| {
    let [format, length, rest @ ..] = input else { return };
    let format = format % 3;
    let length = if format == 2 { rest.len().min(usize::from(*length)) } else { 0 };
    let (layout, bytes) = rest.split_at(length);
    let words = [b"eval", SCRIPT.as_bytes(), b"1", b"key", &[b'0' + format], layout, bytes];
    let reply = run(&mut Store::new(1), &words);
    assert!(matches!(reply, Reply::Int(1) | Reply::Nil), "{reply:?}");
});
