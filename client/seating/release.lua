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

-- A dot on the map means only that a seat may be free, so one too many does no harm.
local map = released == 1 and redis.call('GET', KEYS[1])
if map then
  local lineLength = string.find(map, '\n', 1, true)
  for i = 2, #KEYS do
    local row, seat = string.match(KEYS[i], ':(%d+):(%d+)$')
    local at = row and (row - 1) * lineLength + seat
    if at and string.sub(map, at, at) == 'x' then
      redis.call('SETRANGE', KEYS[1], at - 1, '.')
    end
  end
end
return released
