{{ config(materialized='materialized_view') }}

select sku, sum(quantity) as amount from sale group by sku
