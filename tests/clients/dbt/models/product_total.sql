{{ config(materialized='table') }}

select name, sum(amount) as amount from {{ ref('priced_sale') }} group by name
