// Searches and sorts the table of banks. On the dashboard, also replaces the elements marked `data-live`.
"use strict";

const REQUEST_TIMEOUT_MILLISECONDS = 30000;
const refreshMilliseconds = 1000 * document.body.dataset.refreshSeconds;
const search = document.getElementById("search");
const columns = document.getElementById("bank-columns");
const tableBody = document.getElementById("bank-rows");
const disconnected = document.getElementById("disconnected");
const collator = new Intl.Collator(undefined, { numeric: true });
const order = { label: null, sign: 1 };
const renderedHtml = new Map();

function normalizeText(text) {
  return text.normalize("NFKD").replace(/\p{Diacritic}/gu, "").toLowerCase();
}

function filterRows() {
  const query = normalizeText(search.value.trim());
  const rows = [...tableBody.rows];
  for (const row of rows) {
    const cells = [...row.querySelectorAll("[data-search]")];
    row.hidden = !cells.some((cell) => normalizeText(cell.textContent).includes(query));
  }
  const matchCount = rows.filter((row) => !row.hidden).length;
  document.getElementById("match-count").textContent = `${matchCount} of ${rows.length}`;
}

function compareCells(left, right) {
  return "value" in left.dataset
    ? left.dataset.value - right.dataset.value
    : collator.compare(left.textContent, right.textContent);
}

function sortRows() {
  const headers = [...columns.querySelectorAll("th")];
  const index = headers.findIndex((header) => header.textContent === order.label);
  if (index < 0) return;
  headers.forEach((header) => header.removeAttribute("aria-sort"));
  headers[index].setAttribute("aria-sort", order.sign > 0 ? "ascending" : "descending");
  const compareRows = (left, right) => order.sign * compareCells(left.cells[index], right.cells[index]);
  tableBody.append(...[...tableBody.rows].sort(compareRows));
}

function replaceContent(html) {
  const page = new DOMParser().parseFromString(html, "text/html");
  document.title = page.title;
  for (const element of page.querySelectorAll("[data-live]")) {
    if (renderedHtml.get(element.id) === element.innerHTML) continue;
    renderedHtml.set(element.id, element.innerHTML);
    document.getElementById(element.id).replaceChildren(...element.childNodes);
  }
  sortRows();
  filterRows();
}

async function refreshPage() {
  let failure = "";
  try {
    const response = await fetch("/", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS) });
    if (response.ok) replaceContent(await response.text());
    else failure = await response.text();
  } catch {
    failure = "The dashboard process does not answer. The page reconnects when it does.";
  }
  disconnected.hidden = !failure;
  disconnected.querySelector("span").textContent = failure;
  setTimeout(refreshPage, refreshMilliseconds);
}

search.addEventListener("input", filterRows);
columns.addEventListener("click", (event) => {
  const label = event.target.closest("th")?.textContent;
  order.sign = label === order.label ? -order.sign : 1;
  order.label = label;
  sortRows();
});
filterRows();
if (refreshMilliseconds) setTimeout(refreshPage, refreshMilliseconds);
