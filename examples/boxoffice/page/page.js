const $ = id => document.getElementById(id);
let hall;
while (!(hall = await fetch('hall', {signal: AbortSignal.timeout(15000)}).then(response => response.json()).catch(() => null))) await pause(500);

const seats = [];  // in the order of a frame's letters
let letters = '';  // f for free, h for held and s for sold
let account = {};  // as the server last described it
let endsAt = 0;    // when the open order runs out, on this browser's clock
let quote;         // what the Pay button pays for, while it is shown
let isSurprise = false; // that has seats which were not asked for here
const unanswered = []; // the actions that have been asked for, of which the first is under way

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
      onSingleClick(circle, () => askForSeats(hold));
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
onSingleClick($('best'), () => askForSeats({Block: Number($('block').value), Count: Number($('count').value)}));
onSingleClick($('cancel'), () => ask('cancel', {Order: quote.Order}));
onSingleClick($('pay'), () => ask('pay', {Quote: quote}));
$('agree').onchange = drawButtons;

// The second half of a double-click is no new wish, and the page may have changed since the first.
function onSingleClick(element, act) {
  element.onclick = event => event.detail > 1 || element.disabled || act();
}

function pause(milliseconds) {
  return new Promise(resolve => setTimeout(resolve, milliseconds));
}

// The id lets the server tell a second copy of this request from a second request. The count lets it refuse a copy
// that is so late that the id has been forgotten.
function askForSeats(hold) {
  const id = crypto.getRandomValues(new Uint32Array(4)).join('-');
  ask('hold', {Hold: {...hold, ID: id, After: account.Asked}});
}

function describe({Block, Row, First, Count}) {
  const which = Count === 1 ? `seat ${First}` : `seats ${First}–${First + Count - 1}`;
  return `${hall.Blocks[Block].Title}, row ${Row}, ${which}`;
}

// Requests go one at a time, so that an old account never replaces a newer one.
let queue = Promise.resolve();
function ask(action, request = {}) {
  const seen = quote;
  unanswered.push(action);
  drawButtons();
  queue = queue.then(async () => {
    const answer = await send(action, request);
    unanswered.shift();
    if (answer) drawAnswer(action, request, answer, seen);
    drawButtons();
  });
}

// Every request is safe to repeat, and so is sent until it is answered. Only the answer tells what it did.
async function send(action, request) {
  const message = $('message').textContent;
  for (let isFirst = true; ; isFirst = false) {
    try {
      const response = await fetch(action, {method: 'POST', body: JSON.stringify(request), signal: AbortSignal.timeout(15000)});
      if (response.ok) {
        const answer = await response.json();
        $('message').textContent = message;
        return answer;
      }
      if (isFirst && (response.status === 400 || response.status === 403)) {
        $('message').textContent = 'The box office would not take that request. Please load the page again.';
        return null;
      }
    } catch {
      // No answer came, and the request may or may not have arrived.
    }
    const what = action === 'pay' ? 'It is not known yet whether your payment went through.' : 'The box office has not answered.';
    $('message').textContent = `${what} Asking again…`;
    await pause(500);
  }
}

function drawAnswer(action, request, answer, seen) {
  const shown = quote;
  account = answer;
  drawAccount();
  const hasEnded = shown && shown.Order !== quote?.Order && !account.Bought?.some(order => order.ID === shown.Order);
  if (action !== 'account' || hasEnded) {
    const ended = hasEnded && action !== 'cancel' ? 'Your order has ended, and its seats are on sale again.' : '';
    $('message').textContent = account.Refusal || ended;
  }

  // A click may be on its way to the button as it was. So once the order has changed, paying takes a second,
  // different gesture. So does releasing, if it has seats that were not asked for here.
  if (JSON.stringify(quote) === JSON.stringify(shown)) return;
  const asked = account.Wishes?.find(wish => wish.ID === request.Hold?.ID)?.Hold?.ID;
  const isNews = id => id !== asked && !shown?.Holds.includes(id);
  isSurprise = Boolean(quote?.Holds.some(isNews) && (shown || action !== 'account'));
  $('agree').checked = false;
  $('consent').hidden = !(quote && (shown || seen)) && !isSurprise;
}

function drawButtons() {
  const isBusy = unanswered.some(action => action !== 'account');
  const lacksConsent = !$('consent').hidden && !$('agree').checked;
  $('best').disabled = unanswered.includes('hold');
  $('pay').disabled = isBusy || lacksConsent;
  $('cancel').disabled = isBusy || (lacksConsent && isSurprise);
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
  quote = account.Order ? {Order: account.Order.ID, Holds: holds.map(hold => hold.ID), Price: account.Order.Price} : undefined;
  $('pay').textContent = `Pay £${quote?.Price}`;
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

async function followHall() {
  for (;; await pause(200)) {
    try {
      const response = await fetch('frame', {signal: AbortSignal.timeout(3000)});
      drawFrame(await response.json());
    } catch {
      if (letters) drawStatus('Reconnecting');
    }
  }
}

followHall();
ask('account');
setInterval(() => {
  drawTimer();
  if (account.Order && performance.now() >= endsAt && unanswered.length === 0) ask('account');
}, 250);
