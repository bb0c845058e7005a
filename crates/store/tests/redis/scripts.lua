-- Each line is a script whose reply, or error, must be the one that Redis gives.
return {1, 2.9, -2.9, 'a', true, false, {2, {3}}, nil, 4}
return {1e300, 0/0, {ok = 'a\r\nb'}, {err = 'A b'}, {double = 1.5}, {map = {a = 1}}, {set = {a = 1}}}
return {KEYS, ARGV, select('#', ...)}
return setmetatable({}, {__index = function() error('no') end})
return x
x = 1
redis.call = nil
return (
error('x')
error({err = 'A b'})
error(nil)
error(5)
local t = nil; return t.x
return 1 + {}
local function f() return 1 + f() end return (pcall(f))
return redis.call('incr')
return {redis.pcall('nosuch'), redis.pcall(), redis.pcall('get', {}), redis.pcall('multi')}
return {redis.pcall('eval', 'return 1', 0), redis.pcall('blpop', 'a', 0), redis.pcall('exec')}
return redis.pcall('xread', 'block', 0, 'streams', 'a', '$')
return {pcall(redis.call, 'nosuch')}
return {pcall(error, {err = 'A b'})}
return {pcall(error)}
return {xpcall(function() redis.call('nosuch') end, function(e) return e.err end)}
return {xpcall(function() return 1, 2 end, error)}
return {redis.error_reply('foo'), redis.error_reply('-foo bar'), redis.error_reply(1), redis.status_reply('x')}
redis.setresp(4)
return redis.sha1hex()
return {redis.sha1hex(''), redis.sha1hex(12), redis.replicate_commands(), redis.LOG_WARNING}
return {redis.call('echo', 0.1), redis.call('echo', 1e15), redis.call('echo', 2^63), redis.call('echo', -1/0)}
return {tostring(1e15), 0.1 + 0.2 .. '', string.format('%5.2f %d %q', 1/3, 7.9, 'a\n'), 2^53 .. ''}
redis.call('zadd', 'z', 1.5, 'a') return cjson.encode(redis.call('zrange', 'z', 0, -1, 'withscores'))
redis.setresp(3) return cjson.encode({redis.call('zrange', 'z', 0, -1, 'withscores'), type(redis.call('get', 'no'))})
redis.setresp(3) redis.call('sadd', 's', 'a') redis.call('hset', 'h', 'a', 1) return {redis.call('smembers', 's'), redis.call('hgetall', 'h')}
redis.call('xadd', 'x', 1, 'a', 'b') return cjson.encode(redis.call('xread', 'streams', 'x', 0))
redis.setresp(3) return cjson.encode(redis.call('xread', 'streams', 'x', 0))
redis.call('set', 'kept', 1) error('late')
return redis.call('get', 'kept')
math.randomseed(1) return {math.random(1000000), math.random(-5, 5), tostring(math.random())}
return math.random(0)
return cjson.encode({1, 2, nil, 4, {}, {a = '/\127\1\200"\\\b\f\n\r\t'}, cjson.null, true, {[1.5] = 1}, {[0] = 1}})
return cjson.encode({1e14, 1e14 - 1, 0.1, 1/3, -1e-5, 1e-4, 123456789.123456789, 1e100, 0, 99999999999999.5})
return cjson.encode({[100] = 1})
return cjson.encode({[true] = 1})
return cjson.encode(type)
return cjson.encode(1/0)
local t = {} t[1] = t return cjson.encode(t)
return cjson.encode(cjson.decode(' [ {"a" : [1e3, -0.5, null, true, false]}, "\\u00e9\\ud83d\\ude00\\n\\/", [], {} ] '))
return {tostring(cjson.decode('0x10')), tostring(cjson.decode('+1')), tostring(cjson.null), type(cjson.decode('null'))}
local all = {} for i, s in ipairs({'{a', '[1,', '', '1 2', '{"a" 1}', '"\\x"', '"a', '[1 2]', '{"a":1 "b"}', '[1,]', '"\\ud800"', '-', 'tru'}) do all[i] = select(2, pcall(function() return (cjson.decode(s)) end)) end return all
return cjson.decode(string.rep('[', 1001))
return #cjson.encode(cjson.decode(string.rep('[', 1000) .. string.rep(']', 1000)))
return {cmsgpack.pack({}, 1.5, 0.1, 1/0, 2^63, 2^64, -2^63, type, true, nil, {a = 1}, {1, nil, 3}):byte(1, -1)}
return {cmsgpack.pack(0, 127, 128, 255, 256, 65536, 2^32, -1, -32, -33, -129, -32769, -2^31 - 1):byte(1, -1)}
return {cmsgpack.unpack(cmsgpack.pack(200, 70000, 2^40, -5, -200, -70000, -2^40, ('x'):rep(40), ('y'):rep(300), {1, {2}}))}
return {cmsgpack.unpack_limit('\1\2\3', 2)}
return {cmsgpack.unpack_one('\1\2', 1)}
return cmsgpack.pack()
return cmsgpack.unpack('\146\1')
return cmsgpack.unpack('\196\1a')
return cmsgpack.unpack_one('\1\2', 5)
return {struct.pack('>I2c0s!4id<hxfbl', 258, 'ab', 'c', -1, 1, -2, 0.5, 200, 2^40):byte(1, -1)}
return {struct.unpack('>bc0i3sxH<d', struct.pack('>bc0i3sxH<d', 2, 'ab', -5, 'xyz', 65535, 7))}
return {struct.size('!bhbid'), struct.size('c5x'), struct.unpack('B', 'ab', 2)}
return struct.unpack('i', 'a')
return struct.pack('y')
return {bit.tohex(255, -4), bit.tohex(-1), bit.tobit(2.5), bit.tobit(2^40 + 5), bit.bnot(0), bit.bswap(0x12345678)}
return {bit.band(7, '6', 12), bit.bor(1, 2), bit.bxor(3, 1), bit.lshift(1, 33), bit.rshift(-1, 28), bit.arshift(-16, 2), bit.rol(-2, 1), bit.ror(1, 1)}
return bit.band('x')
return {('a.b'):find('.', 1, true), ('abc'):find('', 10), ('abc'):find('c', -1), ('abc'):match('()b()')}
return {('hello world'):gsub('(%w+) (%w+)', '%2 %1 %0 %%'), ('abc'):gsub('', '-'), ('abc'):gsub('%w', {a = 1, b = false})}
return {('abc'):gsub('%w', function(c) if c ~= 'b' then return c:upper() end end, 2)}
return (('a'):gsub('a', '%2'))
return ('a'):find('[')
local all = {} for k, v in ('a=1, b=2'):gmatch('(%w+)=(%w+)') do all[#all + 1] = k .. v end return all
return {('ab'):rep(2), ('ab'):rep(-1), ('Ab'):lower(), ('ab'):reverse(), string.len(12), ('abc'):sub(-2)}
local t = {3, 1, 2} table.sort(t) table.insert(t, 1, 0) table.insert(t, 9) return {table.remove(t, 2), table.remove(t), t, table.getn(t), table.maxn(t)}
local t = {'b', 'c', 'a'} table.sort(t, function(a, b) return a > b end) return {table.concat(t, ','), unpack(t, 2)}
return {select('#', table.remove({})), select('#', unpack({}, 1, 3)), table.foreachi({5}, function(i, v) return i + v end)}
local next = coroutine.wrap(function(a) local b = coroutine.yield(a + 1) return redis.call('echo', b) end) return {next(1), next('x')}
return {coroutine.resume(coroutine.create(function() error('x', 0) end))}
return {loadstring('return 1 + 1')(), loadstring(string.dump(function() end)) == nil}
local f = coroutine.wrap(function(a, b) return coroutine.yield(b, a) end) return {{f(1, 2)}, {f(3, 4)}, select(2, pcall(f))}
return select(2, pcall(function() coroutine.wrap(function() error('the card has not enough memory') end)() end))
return select(2, pcall(function() coroutine.wrap(function() error({7}) end)() end))
return table.foreach({5, 6, 7}, function(key, value) if value > 5 then return key end end)
return select(2, pcall(function() math.max(1, 'x') end))
