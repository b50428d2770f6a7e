-- Frees seats of a block, if they all still have a version, so that best.lua offers them at once.
--
--   KEYS  block, seat, ...
--   ARGV  version
--
-- It replies as CAS.DEL does.

local command = {'CAS.DEL'}
for i = 2, #KEYS do
  table.insert(command, KEYS[i])
  table.insert(command, ARGV[1])
end
local released = redis.call(unpack(command))
if released == 1 then
  redis.call('DEL', KEYS[1])
end
return released
