const $ = id => document.getElementById(id);
const hall = await (await fetch('hall')).json();

const seats = [];  // in the order of a frame's letters
let letters = '';  // f for free, h for held and s for sold
let account = {};  // as the server last described it
let endsAt = 0;    // when the open order runs out, on this browser's clock
let isAsking = false;
let isInDoubt = true; // the account may have changed since it was described

// The blocks fan out round the stage, in two tiers of three.
hall.Blocks.forEach((block, index) => {
  const tier = Math.floor(index / 3);
  const side = index % 3 - 1;
  const width = side === 0 ? 0.6 : 0.3; // in radians
  for (let row = 1; row <= block.Rows; row++) {
    for (let seat = 1; seat <= block.RowSeats; seat++) {
      const radius = 440 + tier * 285 + row * 22;
      const angle = side * 0.48 + ((seat - 0.5) / block.RowSeats - 0.5) * width;
      const circle = document.createElementNS($('hall').namespaceURI, 'circle');
      circle.id = `seat-${index}-${row}-${seat}`;
      circle.setAttribute('cx', radius * Math.sin(angle));
      circle.setAttribute('cy', radius * Math.cos(angle));
      circle.setAttribute('r', 6);
      const hold = {Block: index, Row: row, First: seat, Count: 1};
      circle.innerHTML = `<title>${describe(hold)}</title>`;
      circle.onclick = () => ask('hold', {Hold: hold});
      $('hall').append(circle);
      seats.push(circle);
    }
  }
  $('block').add(new Option(`${block.Title} £${block.Price}`, index, false, index === 1));
});
for (let count = 1; count <= hall.Limit; count++) {
  $('count').add(new Option(count === 1 ? '1 seat' : `${count} seats`, count, false, count === 2));
}
$('limit').textContent = hall.Limit;
$('best').onclick = () => ask('hold', {Hold: {Block: Number($('block').value), Count: Number($('count').value)}});
$('cancel').onclick = () => ask('cancel', {Order: account.Order.ID});

function describe({Block, Row, First, Count}) {
  const which = Count === 1 ? `seat ${First}` : `seats ${First}–${First + Count - 1}`;
  return `${hall.Blocks[Block].Title}, row ${Row}, ${which}`;
}

// Requests go one at a time, so that an old account never replaces a newer one.
let queue = Promise.resolve();
function ask(action, request = {}) {
  queue = queue.then(() => send(action, request));
}

async function send(action, request) {
  isAsking = true;
  try {
    const response = await fetch(action, {method: 'POST', body: JSON.stringify(request), signal: AbortSignal.timeout(15000)});
    const before = account.Order;
    account = await response.json();
    isInDoubt = false;
    const hasRunOut = action === 'account' && before && !account.Order && !account.Bought?.some(order => order.ID === before.ID);
    $('message').textContent = hasRunOut ? 'Your order has ended, and its seats are on sale again.' : account.Refusal;
    drawAccount();
  } catch {
    isInDoubt = true;
    $('message').textContent = 'The box office did not answer. Finding out what happened…';
  }
  isAsking = false;
}

function drawAccount() {
  const holds = account.Order?.Holds ?? [];
  const tickets = (account.Bought ?? []).flatMap(order => order.Holds);
  const item = hold => Object.assign(document.createElement('li'), {textContent: describe(hold)});
  $('holds').replaceChildren(...holds.map(item));
  $('tickets').replaceChildren(...tickets.map(item));
  $('order').hidden = holds.length === 0;
  $('bought').hidden = tickets.length === 0;
  // The button pays for what is drawn here, whatever has happened to the order since.
  const quote = {Order: account.Order?.ID, Holds: holds.map(hold => hold.ID), Price: account.Order?.Price};
  $('pay').textContent = `Pay £${quote.Price}`;
  $('pay').onclick = () => ask('pay', {Quote: quote});
  endsAt = performance.now() + Date.parse(account.Order?.Ends) - Date.parse(account.Now);
  seats.forEach(seat => seat.classList.remove('mine'));
  for (const hold of [...holds, ...tickets]) {
    for (let i = 0; i < hold.Count; i++) {
      $(`seat-${hold.Block}-${hold.Row}-${hold.First + i}`).classList.add('mine');
    }
  }
  drawTimer();
}

function drawTimer() {
  if (!account.Order) return;
  const left = Math.max(0, endsAt - performance.now());
  const seconds = Math.ceil(left / 1000);
  $('timer').textContent = `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, '0')}`;
  $('left').value = left / hall.HoldTime;
  isInDoubt ||= left === 0;
}

function drawFrame(frame) {
  seats.forEach((seat, i) => {
    if (frame.Seats[i] !== letters[i]) {
      seat.classList.remove('f', 'h', 's');
      seat.classList.add(frame.Seats[i]);
    }
  });
  letters = frame.Seats;
  for (const id of ['free', 'held', 'sold']) {
    $(id).textContent = [...letters].filter(letter => letter === id[0]).length.toLocaleString('en');
  }
  $('recorded').textContent = frame.Recorded.toLocaleString('en');
  $('refused').textContent = frame.Refused.toLocaleString('en');
  $('refusals').hidden = frame.Refused === 0;
  drawStatus(frame.Stale ? 'Out of date' : 'Live');
}

function drawStatus(status) {
  $('status').textContent = status;
  document.body.classList.toggle('live', status === 'Live');
}

// The server sends a frame every second at least, so silence means that it is frozen or gone.
let heardAt = performance.now();
const frames = new EventSource('frames');
frames.onerror = () => drawStatus('Reconnecting');
frames.onmessage = event => {
  heardAt = performance.now();
  drawFrame(JSON.parse(event.data));
};

ask('account');
setInterval(() => {
  drawTimer();
  if (performance.now() - heardAt > 3000) drawStatus('Reconnecting');
  if (isInDoubt && !isAsking) ask('account');
}, 250);
