-- Builds all that a script can see. It runs once for each engine, with the functions that are
-- written in Rust as its argument.
--
-- Scripts share the engine, so everything that they share is read-only. And a script can be stopped
-- only between instructions, so each of Lua's own functions that could run for long is paid for first.
local native = ...
local charge, caught = native.charge, native.caught
local error, pairs, pcall, rawget, rawset, select, setmetatable, tonumber, type, unpack, xpcall =
  error, pairs, pcall, rawget, rawset, select, setmetatable, tonumber, type, unpack, xpcall
local concat, insert, remove, sort = table.concat, table.insert, table.remove, table.sort
local fmod, min, create, resume = math.fmod, math.min, coroutine.create, coroutine.resume

local function pick(from, names)
  local chosen = {}
  for name in names:gmatch("%S+") do chosen[name] = from[name] end
  return chosen
end

local function merge(into, from)
  for name, value in pairs(from) do into[name] = value end
  return into
end

local globals = merge(native.libraries, pick(_G, [[
  _VERSION assert error gcinfo getmetatable ipairs next pairs rawequal select tonumber
  tostring type]]))
globals.table = pick(table, "getn maxn")
globals.coroutine = pick(coroutine, "running status yield")
globals.math = merge(merge({}, math), globals.math)
merge(globals.string, pick(string, "byte char dump format len sub"))

-- These can be given one long string thousands of times, and read it as a number each time.
for library, names in pairs({ math = "max min", string = "char format" }) do
  for name, own in pairs(pick(globals[library], names)) do
    globals[library][name] = native.paying_for_arguments(own)
  end
end

-- Lua 5.1 has no read-only tables, so a script gets an empty one that reads from the real one.
local READ_ONLY = "Attempt to modify a readonly table"
local real_of, hidden = setmetatable({}, { __mode = "k" }), {}

local function refuse() error(READ_ONLY, 2) end

local function protect(view, real)
  real_of[view] = real
  return setmetatable(view, { __index = real, __newindex = refuse, __metatable = hidden })
end

function globals.rawget(t, ...) return (rawget(real_of[t] or t, ...)) end

function globals.rawset(t, key, value)
  if real_of[t] then error(READ_ONLY, 2) end
  return (rawset(t, key, value))
end

function globals.setmetatable(t, ...)
  if real_of[t] then error(READ_ONLY, 2) end
  return (setmetatable(t, ...))
end

-- Whatever catches an error asks first whether the script has been stopped.
local function settle(succeeded, ...)
  if succeeded then return true, ... end
  return false, caught((...), false)
end

function globals.pcall(...) return settle(pcall(...)) end

function globals.coroutine.resume(...) return settle(resume(...)) end

-- Lua's own would run the handler where it could not be stopped.
local function handle(handler, succeeded, ...)
  if succeeded then return true, ... end
  return false, (select(2, settle(pcall(handler, caught((...), true)))))
end

function globals.xpcall(body, handler) return handle(handler, pcall(body)) end

-- Each coroutine counts its instructions from zero. The hook sets its interval when a call first returns in it.
function globals.coroutine.create(body)
  charge(2000)
  if type(body) ~= "function" then return create(body) end
  return create(function(...)
    charge(0)
    return body(...)
  end)
end

local function pass_on(succeeded, ...)
  if succeeded then return ... end
  caught((...), true)
  error((...), 3)
end

-- Lua's own would add to an error's text before anyone had seen whether it is a lack of memory.
function globals.coroutine.wrap(body)
  local thread = globals.coroutine.create(body)
  return function(...) return pass_on(resume(thread, ...)) end
end

function globals.collectgarbage(option)
  return option == "count" and native.heap_bytes() / 1024 or 0
end

globals.loadstring = native.loadstring

function globals.load(read)
  local pieces, piece = {}, read()
  while piece and piece ~= "" do
    pieces[#pieces + 1], piece = piece, read()
  end
  return native.loadstring(globals.table.concat(pieces))
end

-- Lua takes positions as C's ints, and does arithmetic on them that can overflow.
local function is_small(n)
  n = tonumber(n)
  return not n or (n > -2 ^ 30 and n < 2 ^ 30)
end

function globals.unpack(t, first, last)
  if not (first or last) then return unpack(t) end
  if last == nil and type(t) == "table" then last = #t end
  if not (is_small(first) and is_small(last)) then error("too many results to unpack", 2) end
  return unpack(t, first, last)
end

-- An element goes in or out by moving all those after it.
local function pay_for_moves(t, position)
  if not is_small(position) then error("position out of bounds", 3) end
  local moves = #t - (tonumber(position) or #t)
  if moves > 50 then charge(10 * moves) end
end

function globals.table.insert(t, ...)
  if real_of[t] then error(READ_ONLY, 2) end
  if select("#", ...) == 2 and type(t) == "table" then pay_for_moves(t, (...)) end
  insert(t, ...)
end

function globals.table.remove(t, position)
  if position and type(t) == "table" then pay_for_moves(t, position) end
  return remove(t, position)
end

-- Printing a number takes far longer than copying a string, so a long table is joined in parts.
function globals.table.concat(t, separator, first, last)
  if type(t) ~= "table" then return (concat(t)) end
  if not (is_small(first) and is_small(last)) then error("position out of bounds", 2) end
  local from, to = tonumber(first) or 1, tonumber(last) or #t
  if to - from < 1000 then return (concat(t, separator, first, last)) end
  from, to = from - fmod(from, 1), to - fmod(to, 1)
  local parts = {}
  for at = from, to, 1000 do
    charge(100000)
    parts[#parts + 1] = concat(t, separator, at, min(at + 999, to))
  end
  return concat(parts, separator)
end

-- With a comparison in Lua, a sort runs instructions.
function globals.table.sort(t, precedes)
  if precedes == nil then return sort(t, function(a, b) return a < b end) end
  sort(t, function(a, b) return precedes(a, b) end)
end

function globals.table.foreach(t, visit)
  for key, value in pairs(t) do
    local result = visit(key, value)
    if result ~= nil then return result end
  end
end

function globals.table.foreachi(t, visit)
  for index = 1, #t do
    local result = visit(index, t[index])
    if result ~= nil then return result end
  end
end

for name, convert in pairs(pick(string, "lower reverse upper")) do
  globals.string[name] = function(text)
    if type(text) == "string" and #text > 100 then charge(3 * #text) end
    return convert(text)
  end
end

local function pass(state, position, ...)
  if not position then return nil end
  state[1] = position
  return ...
end

function globals.string.gmatch(text, pattern)
  local state = { 0 }
  return function() return pass(state, native.next_match(text, pattern, state[1])) end
end

globals.string.gfind = globals.string.gmatch

local replace = native.replace

function globals.string.gsub(text, pattern, with, most)
  if type(with) ~= "table" then return replace(text, pattern, with, most) end
  return replace(text, pattern, function(key) return with[key] end, most)
end

local cjson = globals.cjson

function cjson.new()
  local instance, settings = merge({}, cjson), {}
  for name, call in pairs(native.cjson_instance) do
    instance[name] = function(...) return call(settings, ...) end
  end
  return protect({}, instance)
end

merge(getmetatable(""), { __index = globals.string, __metatable = hidden })
protect(hidden, {})
for name, value in pairs(globals) do
  if type(value) == "table" then globals[name] = protect({}, value) end
end
globals._G = protect({}, globals)
setmetatable(globals, {
  __index = function(_, name)
    name = (type(name) == "string" or type(name) == "number") and name or "?"
    error("Script attempted to access nonexistent global variable '" .. name .. "'", 2)
  end,
})
-- Code that is compiled from now on has these globals.
setfenv(0, globals._G)

local note_line = native.note_line

local function run_script(body, keys, args)
  globals.KEYS, globals.ARGV = keys, args
  local succeeded, result = xpcall(body, note_line)
  globals.KEYS, globals.ARGV = nil, nil
  return succeeded, result
end

local function run_function(body, keys, args)
  -- A script that was stopped has left these behind.
  globals.KEYS, globals.ARGV = nil, nil
  return xpcall(keys and function() return (body(keys, args)) end or body, note_line)
end

return run_script, run_function
